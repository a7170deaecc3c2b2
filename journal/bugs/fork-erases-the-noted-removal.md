# A fork after the backup hid a removal from a reindex

Found by a model that did not write the code.

**How it showed.** A provider removed content after the backup, and then forked its chain before that removal. A plain `catalog open` brought the content back.

**Cause.** The worker's note moved to the new branch, and did not say that there had been another.

**Fix.** The note has the time of the last fork. One that the restored catalog lacks is a doubt, as it is in `admin/orders`. It costs about 25 bytes a publisher.

**Tests.** `TestAForkThatOnlyAWorkerKnowsOfIsADoubt`, `operator/fork-erases-the-noted-removal`.
