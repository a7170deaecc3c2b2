# The log kept for a degraded group stayed after its recovery, and so ingestion stayed stopped

Found by a model that did not write the code.

- **Showed:** `catalog/kept-log-outlasts-its-group`. The kept log brought the members' disks to their low mark. The group recovered, and additions still waited.
- **Cause:** Only a publication moves the log's start, and a round needs a step. Steps waited for the space that the trim would free.
- **Fix:** A leader with no round open repeats the last publication with a later start, if it keeps more than `--log-retention` and nothing needs that.
- **Cost:** One small record. Its format is unchanged.
- **Test:** `TestTheLogOfAGroupThatHasRecoveredIsTrimmedWithoutAStep`.
