# Repeating a reindex lost the doubts that had kept the first one closed

Found by a model that did not write the code.

**How it showed.** A chain forked after the backup, so the reindexed index stayed closed. A takedown then replaced `admin/orders`. A second reindex with that file opened, and showed removed content.

**Cause.** Doubts came only from comparing the file with the backup, and the first restore's file looks like the backup.

**Fix.** `--keep` also takes the file's own doubts, and the publishers that it was still waiting for. It costs nothing.

**Tests.** `TestASecondRestoreKeepsWhatTheFirstWasShortOf`, `operator/second-reindex-forgets-doubts`.
