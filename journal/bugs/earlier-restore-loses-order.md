# After an earlier release's `--accept-rollback`, a second chain did not wait

It was a known issue, found by reading the code.

- **Showed:** A release up to ab2859b0 restored an archive that had lost its end. The ledger did not know that the order of chains was lost, so a provider's second chain could undo newer changes.
- **Cause:** That restore does leave a trace: the operator's acceptance. The row is not in the log, so the rise must not depend on it, and we had concluded that nothing may.
- **Fix:** A leader that finds the row in a cluster with an archive proposes the step that today's restore asks for. Only that step has an outcome, so all members and replays agree.
- **Cost:** Any other `--accept-rollback` in a cluster with an archive now makes second chains wait too.
- **What is left:** A later restore without that flag deletes the row. And a reindex before 202b94c wrote nothing at all: its table is one that an index which was never restored could have too, so any rule that stops the second chain of one stops that of every old index. `TestKnownIssueAfterARestoreThatLeftNoTraceASecondChainUndoesARemoval` shows that.
- **Test:** `TestTheLedgerLearnsOfStepsThatAnEarlierReleasesRestoreHasLost`.
