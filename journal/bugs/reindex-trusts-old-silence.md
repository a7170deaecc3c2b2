# A reindex trusted the backup's record of silence

Found by a model that did not write the code.

- **Showed:** A provider was hidden or deleted for silence at the backup, and then returned. Its server failed for a few seconds during a reindex. The index opened without it and without `--force`, and a deleted one was never polled again.
- **Cause:** The restored chain kept the backup's `Presence` and `Silence`, although `admin/orders` or a worker's note showed a later answer.
- **Fix:** `history.KeepPresence` takes the newer table's, and under rules 8 a note of an advertisement that the table lacks ends the silence. A publisher that has gone for good is excused once the limit has passed anew.
- **Test:** `TestABackupsSilenceExcusesNoPublisherThatHasAnsweredSince`, `operator/reindex-blip-drops-returned-provider` and `operator/reindex-opens-without-unhidden-provider`.
