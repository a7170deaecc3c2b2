# Wait returned for a replacement while the old content was listed

Found by a model that did not write the code.

**How it showed.** Three replacements of one context overlapped at a quota. `Wait` returned nil for the second, and the first one's content stayed (`publish/overridden-wait-keeps-old-content`).

**Cause.** The third removed the target on account of the first. `Wait` took any removal of the target for its own second stage.

**Fix.** The second stage counts only if the replacement's own entries follow that removal. Otherwise `Wait` goes on to the change that overrode it.

**Test.** `TestWaitTakesNoOtherRemovalOfTheTargetForTheSecondStage`.
