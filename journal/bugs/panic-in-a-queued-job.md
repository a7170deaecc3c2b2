# A panic in a queued job ended the process

**Found by** a model that did not write the code, through [one such panic](restart-under-load-crashes-node.md).

**How it showed.** A bug in one lookup's work took the node down with all its readers.

**Cause.** [Only parsing and scanning were guarded](panic-ends-process.md).

**Fix.** A panic in a node's read refuses that lookup. One in any other job of a request, in completing its answer, or on a connection's goroutine ends that connection, since a part of the answer may have been sent. The router releases its lock on every path.

**What is left.** The memory and the lookups that such a connection had open stay counted until a restart. A panic in the queue itself, or in the sending that many requests share at the end of a pass, still ends the process.

**Cost.** A few deferred calls for each lookup.

**Tests.** `TestAPanicInAQueuedReadFailsOnlyItsLookup`, `TestAPanicInAQueuedJobEndsOnlyItsConnection`.
