# Of two backups to one file at once, the older could win

Found from reading, by a model that did not write the code.

**How it showed.** In a test, eight backups ran at once, and the file was often not the newest that had reported success.

**Cause.** Nothing kept another command from replacing the file between the check and the renaming. That check reads the whole file.

**Fix.** Both happen under a lock, whose file is removed afterwards.

**What that broke,** as another model showed. The lock was first called `FILE.lock`, so a backup under `flock FILE.lock` waited for ever, and ignored signals (`operator/backup-hangs-under-flock`). It now has a name of its own, and the wait ends with the command (`TestABackupWaitsOnlyForAnotherBackupAndCanBeStopped`).

**Cost.** Backups to one file take turns at the end.

**Test.** `TestOfSeveralBackupsAtOnceTheNewestStays`.
