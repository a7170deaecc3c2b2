# A restore takes back acknowledgements that a group's return had released

Found by a model that did not write the code. It is not fixed.

**How it showed.** If the catalog is lost within a second of a whole group's return, the restored one shows the advertisements that had waited for it as in progress again.

**Cause.** The record that says that the group is served changes no answer, so it reaches the archive up to a second late.

**What was tried.** A restore let no unserved group hold back what it had restored. But if that group is still down, this acknowledges entries that none of its nodes has had, which `TestADegradedGroupsLogIsInABackup` rightly caught. So it was undone. What is left to try is to release the acknowledgements only once the archive has that record.

**Tests.** `TestKnownIssueARestoreForgetsThatAGroupHadJustComeBack`.
