# A node whose disk hung stayed ready, and status did not name it

Found by a model that did not write the code.

**How it showed.** With one node's block device stopped, its `/ready` was 200 after 40 s, and some lookups through a balancer failed as overloaded (`store/hung-disk-stays-ready`).

**Cause.** Reads were counted only when they finished.

**Fix.** If lookups have reads under way and the disk finishes none for 3 s, the node leaves lookups to the others, fails `/ready` and tells status, until a read finishes. A disk that is only slow, or hangs only on writes, changes nothing.

**Tests.** `TestANodeWhoseDiskHangsLeavesLookupsToOthers`, `TestReadsUnderWayAreCounted`.
