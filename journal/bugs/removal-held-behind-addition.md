# An addition showed before the removal that preceded it

**Found by** a model that did not write the code (`chains/removal-held-behind-addition`).

**How it showed.** After a superseded advertisement, a context stayed in answers although a later addition showed. Reading the code gave two more cases: content vanished if the kept context was filled again in several pieces, or past 4,096 kept removals.

**Cause.** Our fix for [gaps](../gaps.md) had nodes keep removed contexts, and let additions go on.

**Fix.** Nothing is kept back. A gap that could expose anything is committed as one step, or the chain waits before it.

A check of that (`chains/long-span-never-commits`) found that a step of over 1,000 advertisements outlasted the worker's memory of what it had planned, and was refused for ever. The memory now lasts as long as the step, and a step that is refused twice counts as too wide. Another (`publish/second-refusal-stops-span`) found that only the step's first advertisement could be superseded for a quota. Any can now, and all that the step itself removes is left out. A mirror that takes over within a gap goes on with it.

**Tests.** `TestRemovalsFreeAChainThatHasPassedItsQuotaTwiceInOneGap`, `TestAGapOfManyBatchesMayFillARemovedContextWithItsOldEntries`, `TestContentThatMovesThroughASupersededContextIsAlwaysFound`, `TestContentDoesNotComeAndGoWithinAGap`, `TestTheChainWaitsBeforeAGapThatIsTooWide`.
