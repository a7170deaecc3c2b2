# Of two backups to one file at once, the older could win

Found from reading, by a model that did not write the code.

**How it showed.** In a test, eight backups ran at once, and the file was often not the newest that had reported success.

**Cause.** Nothing kept another command from replacing the file between the check and the renaming. That check reads the whole file.

**Fix.** Both happen under a lock, `FILE.lock`, which is removed afterwards.

**Cost.** Backups to one file take turns at the end.

**Test.** `TestOfSeveralBackupsAtOnceTheNewestStays`.
