# A restore without a reindex promised nodes a log that it did not have

Found by a model that did not write the code.

- **Showed:** `operator/restore-makes-nodes-wipe`: every node deleted its store. `operator/restore-blocks-empty-nodes`: no empty node could join.
- **Cause:** A step's entries are only in the log, and a backup has only the table.
- **Fix:** A backup puts the entries of unpublished steps into their outcomes' rows. The restore moves the log's start past the last step that it cannot feed, and refuses an earlier release's backup if that step is unpublished. Refusing alone would have come too late, since the members' folders are empty by then.
- **Test:** `TestRestoredCatalogFeedsWhatTheNodesLack`, `TestEarlierBackupWithoutItsPendingEntriesTakesAReindex`.
