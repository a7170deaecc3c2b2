# A folder that was restored twice advertised withdrawn content again

Found by a model that did not write the code.

**How it showed.** Each run began from one copy, with version 1. One replaced it by version 2, the next was killed during a replacement, and the third listed version 1 again (`publish/second-restore-revives-old-content`).

**Cause.** A temporary context's ID names the folder's last advertisement of the target, and a folder that has that one repeats its content. But the killed run's folder was itself out of date.

**Fix.** The ID names an advertisement only if the index has just said that it has read no other branch. And nothing is repeated unless the index acknowledges it now. The second check alone is too weak: before a fork, withdrawn content still reads as acknowledged. In more cases the temporary context is now left and named, for the user to end.

**Tests.** `TestASecondRestoreRevivesNothing`, `TestARestoredFolderRepeatsNothingThatIsSuperseded`.
