# A panic in the work that lookups share ended the process

Found by a model that did not write the code, from reading. No input is known to cause one, so the tests plant it.

**Cause.** [Only a request's own jobs were guarded](panic-in-a-queued-job.md). Some of its work runs later, among other requests': the second try after a wait for the disk or the catalog, framing and sealing its answer, and forwarding it.

**Fix.** A panic in the first two ends the reader's connection. One in writing or reading a stream to a node ends that stream, so its lookups go to other replicas or get an error.

**Not guarded, by choice.** The queue, the router's tables, and the submission of reads to the kernel. A panic there leaves no way to tell which reads will still complete, so their slots would be lost, and the node would stay ready while it refused lookups. A restart mends that.

**Cost.** One deferred call for each lookup, and two for each frame.

**Tests.** `TestAPanicAfterAWaitForTheDiskEndsOnlyThatConnection`, `TestAPanicInSendingAtThePassesEndLeavesTheServerWorking`.
