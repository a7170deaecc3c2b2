# A node with a dead or hung disk was never replaced, and a spare without a store took a place

Found by a model that did not write the code.

- **Showed:** `store/dead-disk-is-never-replaced`, also with `MODE=hung`, and `record/spare-without-store-takes-the-place`. The group stayed at two copies beside an idle spare. The first was a regression: in 949f21bb such a node fell silent, and was replaced as a dead one.
- **Cause:** A node said that it could not write only after a write had failed. One whose data does not open runs on a placeholder in memory, where none fails. Nor does a write that never returns.
- **Fix:** The reason why the data does not open counts as a failed write, and so does a write that has not ended in 15 s. The leader counts that time across the node's incarnations, since each try at opening the data begins a new one. Reports already came from the node's own loop, and now they also show whether its disk's queues make progress.
- **Cost:** None.
- **Tests:** `TestAFailureToWriteIsCountedAcrossIncarnations`, `TestANodeWhoseDataDoesNotOpenSaysThatItCannotWrite`, `TestANodeWhoseWriteHangsSaysThatItCannotWrite`.
