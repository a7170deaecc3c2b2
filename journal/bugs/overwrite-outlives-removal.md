# Content that was published during a replacement outlived its removal

Found by a model that did not write the code.

**How it showed.** One `Publish` removed a context and added to it while a replacement was under way. A later removal was acknowledged, and the content stayed listed (`publish/overwrite-outlives-removal`).

**Cause.** Every change of a call was drafted from the chain as it was before the call. So the addition filled the temporary context that the removal had just ended.

**Fix.** Each advertisement updates the replacements under way as it is signed, with the function that also reads them from the chain. `Settle` removes a temporary context that was refilled in this way. So does `Run`, since another model showed that a service kept it (`publish/upgrade-keeps-revived-temporary`). `Run` reads the whole chain once if the index lists such a context.

**Tests.** `TestEachChangeOfACallSeesThoseBeforeIt`, `TestRunRemovesATemporaryContextThatAnEarlierReleaseRefilled`.
