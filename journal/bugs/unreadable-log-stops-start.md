# A node or member whose log had one unreadable block never started again

Found by a model that did not write the code.

**How it showed.** With one bad block in a log on btrfs, the process exited at every start, although its peers had all the data (`store/unreadable-log-stops-start`).

**Cause.** Opening a log gave up on EIO. Cutting the log there would have been worse: if shared storage is away while all start, all would cut.

**Fix.** The files are kept, and the process starts without them. A node tries them again, and [gives them up once it has a replacement](../replacing-data.md). A member cannot write meanwhile, so it neither votes nor acknowledges. It erases the log once another member leads. If none does in 20 s, it exits, and its next start reads the files again.

**Tests.** `TestAnUnreadableWriteAheadLogIsKeptUntilItCanBeReplaced`, `TestALogThatCannotBeReadIsFetchedAgain`, `TestLogsThatCannotBeReadAreKeptWhileNobodyLeads`.
