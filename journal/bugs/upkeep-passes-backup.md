# The leader's sweep moved the nodes past a backup

Found by a model that did not write the code.

- **Showed:** `operator/restore-refused-after-upkeep`: with the workers stopped, the nodes refused the restored catalog.
- **Cause:** A sweep is a step, due a minute or two after ingestion.
- **Fix:** After a backup or an election, upkeep that changes no answer waits until a worker is heard.
- **Test:** `TestNothingMovesPastABackupUntilAWorkerRuns`.
