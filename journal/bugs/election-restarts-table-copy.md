# Writing the table's copy to the archive starts again at each election

Found from reading, by a model that did not write the code. It is not fixed.

**How it shows.** If elections come more often than one copy takes, none is finished. The archived log then grows, and after an attach changes keep waiting. Nothing is lost, and `archive detach` ends the wait.

**Cause.** A copy is one snapshot of its leader's table, which no other member has.

**What was considered.** No fix was built. A new leader cannot add rows of a later state, since a restore replays the log on one consistent table. A former leader could finish its copy, but not after a crash, and its successor would have to tell that copy from an abandoned one.

**Test.** `TestKnownIssueAnElectionStartsTheTablesCopyAgain`.
