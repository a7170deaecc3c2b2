# A reindex made a publisher withdraw its own replacement

Found by a model that did not write the code.

**How it showed.** The index was lost just after it acknowledged a replacement's first stage, and was reindexed. The publisher removed the new content, left the old, and reported success (`publish/reindex-cancels-replacement`).

**Cause.** The run kept its verdicts through the outage. The restored catalog did not list the temporary context yet, so the run concluded that a lost branch had ended the replacement. `Wait` took the removal that followed for the last stage.

**Fix.** The run asks after the first stage again before each listing. If the index has no verdict on it now, the run waits for all of its advertisements afresh. `Wait` reports a replacement that ended without its second stage as superseded.

**Tests.** `TestAReplacementOutlastsAReindexJustAfterItsFirstStage`, `TestWaitReportsAReplacementThatALostBranchHasEnded`.
