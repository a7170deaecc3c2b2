# A backup could lack confirmed orders, or be empty

Found by a model that did not write the code.

- **Showed:** `tools/backup-from-new-leader` and `tools/backup-from-deposed-leader`. The command exited 0, and the restore served what had been taken down.
- **Cause:** The leader served its table at once. It may not have applied its log yet, or may no longer lead.
- **Fix:** The first page waits for a majority to confirm the lead, and then for the table. All pages must come from one leader. A restore refuses a backup of an empty table.
- **Test:** `TestBackupAfterARestartHasAllThatWasCommitted`, `TestDeposedLeaderGivesNoBackup`, `TestPagesOfTwoLeadersMakeNoBackup`, `TestBackupOfAnEmptyTableIsNotRestored`.
