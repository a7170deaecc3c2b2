# `archive verify --archive` exits with 2, not 1, if the whole folder `log/` is gone

Found by a model that did not write the code.

**Cause.** A missing mark of the archive counts as a store that could not be read. No release had it.

**Fix.** A folder without a log counts as away only if it has no copy of the table either. Otherwise the error is damage, and names that copy.

**Tests.** `operator/verify-calls-lost-log-unanswered`, `TestAFolderThatHasLostItsLogIsNotTakenForABareMountPoint`.
