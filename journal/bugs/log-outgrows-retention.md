# One dead member made the others' logs grow to eight times the retention

Found by a model that did not write the code.

- **Showed:** `catalog/log-outgrows-retention`: the disks filled, and ingestion stopped.
- **Cause:** 64 segments were kept for a member that lags, and a segment is an eighth of the retention.
- **Fix:** The retention bounds that too. A member that is further behind copies the table.
- **Test:** `TestLogKeepsToItsRetentionWhileAMemberIsDown`.
