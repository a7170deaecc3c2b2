# An interrupted restore ended in an empty index that was open

Found by a model that did not write the code.

- **Showed:** `operator/interrupted-restore-opens-empty`, also with a wrong `--dir`.
- **Cause:** `restore` took the unfinished table for a catalog, a member took it for nothing, and `open` did not ask whether there had been a restore.
- **Fix:** A table with no mark and no log beside it is a restore that was cut short. A member refuses it, and `restore` replaces it. `open` fails on an index that was never reindexed.
- **Test:** `TestHalfRestoredFolderIsRefusedUntilTheRestoreIsRunAgain`, `TestIndexThatWasNeverRestoredCannotBeOpened`.
