# A node that was told that the log was trimmed deleted a store which nobody could replace

Found by a model that did not write the code.

**How it showed.** After a restore that lacked one step's entries, every node deleted its store to copy from the others (`operator/restore-makes-nodes-wipe`). An empty node that was fed the first map and no more wiped itself 80 times a second (`operator/restore-blocks-empty-nodes`). A node gave up its store after three replies from two members, while the third was feeding it (`rollback/trimmed-counts-replies`).

**Cause.** The node counted replies, not members. It took any page of records as proof of a replacement, even from a node just as far behind. Once empty, it tried the start of the log again.

**Fix.** It asks every member whether it could feed it, and waits while one can. It gives up its store once nodes that are past the gap have [proved every slot](../replacing-data.md), and then goes straight to copying.

**Tests.** `TestAStoreBehindTheLogIsKeptUntilOthersProveAllOfIt`, `TestAStoreIsKeptWhileAnyMemberCanFeedIt`.
