# A power cut could take a whole new folder

**Found by** a model that did not write the code (`rollback/new-dir-not-synced`).

**How it showed.** On a file system that keeps only what was synced, one power cut left no process its folder, and a new, empty cluster was founded.

**Cause.** `process.Lock` made `--dir` without syncing its parent. The code that would have done so then found the folder there.

**Fix.** Every folder that holds something irreplaceable is made by `wal.MakeDir`: a role's, the credentials' and `publish`'s. Renames in an `up` folder are synced too.

**Test.** `TestANewFolderIsSyncedIntoItsParent` in `process`.
