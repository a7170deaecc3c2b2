# A restore did not wait for nodes that joined after its backup

Found by the model that built [terms](../terms.md).

- **Showed:** `rollback/latecomers-outlive-restore`. A group that was added after the backup was left running, against the manual's first step. It showed content whose removal the restored catalog had acknowledged, for up to 35 s from the old catalog's end.
- **Cause:** The restored catalog waited out only the processes that the backup lists. A first fix also waited on any sign that the nodes had changed, but there may be none.
- **Fix:** Every `catalog restore` lasts 40 s, so any term has ended before the restored folder is whole. One that is interrupted leaves a folder on which no member starts. The restored catalog still waits on a sign, which covers old members that were stopped only after the command.
- **Why in the command:** There the wait overlaps the reading of the backup, is explained to whoever waits, and holds for both kinds of restore and backups of any release.
- **Limit:** It counts from the command's start, so the old members must have been stopped by then, as the manual says.
- **Tests:** `TestRestoreOutlastsATermFromItsStart`, `TestRestoreThatIsInterruptedAsItWaitsStartsNoMember`, `TestWithoutTheCatalogARestoreWaitsOutNodesThatJoinedLater`, `TestARestoreSuspectsLatecomersByTheNewestMap`, and the script in each variant.
