# A restore from the archive erased a worker's note of a lost takedown

Found by a model that did not write the code.

**How it showed.** A takedown came from a second operator's machine, and did not stay in the archive. Everything but the worker was lost and restored. The content was back, and status was Healthy.

**Cause.** A note with the cluster's own ID was dropped once the nodes agreed with the log. But these nodes had been refilled from the same archive.

**Fix.** A note of a confirmed command stops lookups until `catalog open --accept-rollback`, whatever the nodes say. While the archive lacks the last command, a worker keeps the note before it too, so an exact restore that loses only an unconfirmed command still opens by itself. An acceptance no longer outlasts the next restore. The file's format is unchanged.

**Tests.** `TestALostOrderStopsAnIndexWithTheSameIDOnlyIfItWasConfirmed`, `rollback/archive-restore-erases-worker-note`.
