# A member could not start on a full disk

Found by a model that did not write the code.

- **Showed:** `rollback/full-members-restart`: two restarts left no leader.
- **Cause:** Pebble writes a manifest as it opens, and waited for space while the log's old file held the reserve.
- **Fix:** If the table finds the disk full as it opens, the log gives its reserve back.
- **Test:** `TestTableOpensInTheReserveOfAFullDisk`.
