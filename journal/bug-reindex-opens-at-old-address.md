# A reindex opened with removed content, because a publisher's old server still answered

Found by a model that did not write the code.

**How it showed.** After the backup a publisher moved, and removed content at its new address. The restored catalog read the old address to its head, and `catalog open` succeeded.

**Cause.** Workers noted only each publisher's ID, so any head would do.

**Fix.** A note now has the addresses, the last head followed, and the position of that step. A worker announces to a reindexed catalog every note that is newer than the restored files, and the chain must pass that head again. `catalog open` waits until every worker has done so. Publishers that came later are thus followed without a new announce. The cost is a rewrite of the worker's file, at most once a second while chains advance, at about 170 bytes a publisher. A crash can lose the last second of heads, but no address. Files of earlier releases are read as notes with only an ID.

**Tests.** `TestANoteOutlastsARestartAndACatchUpAtTheOldAddress`, `TestAProviderWhoseChainIsShortStaysOutOfAForcedIndex`, `TestAListOfRelease949f21bbIsRead`, `operator/reindex-opens-at-old-address`.
