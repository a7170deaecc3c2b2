# Content that moved through a superseded context read as absent

**Found by** a model that did not write the code (`chains/superseded-opens-gap`, `chains/last-advertisement-not-in-force`, `publish/replace-withdraws-live-content`, `publish/restore-after-killed-replace-wipes-context`).

**How it showed.** Every state of the chain had the content, and lookups lacked it until a later addition could be read, or for good. `LastAdvertisement` named an advertisement with no effect.

**Cause.** A superseded addition was left out, and the removal after it took effect at once.

**Fix.** Such a stretch is [committed as one step](../gaps.md), or the chain waits before it. A superseded advertisement is never the provider's last.

**Test.** `TestContentThatMovesThroughASupersededContextIsAlwaysFound`, `TestEntriesOnTheirWayToAnotherContextAreNotSuperseded`, `TestARemovalDoesNotWaitForAGapThatAForkLeavesOpen`.
