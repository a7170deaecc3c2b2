# A skipped advertisement came back after another of its provider's chains had gone on

**Found by** reading the code, and by the chain generator.

**How it showed.** A mirror applied it, or its own chain did after `reset --forget` of another provider. Content that the other chain had removed was then found. A later `--forget` left the chain waiting at "an old head".

**Cause.** A skip stood only once its own chain had gone on, and only until that chain was read anew. A void mark of having been overtaken still made a head old.

**Fix.** A skip stands once any other publisher has applied something for the provider, until the provider is erased. It also outlasts deletion for silence, if the provider has forked or has several publishers: a skipped advertisement has no row to tell whether its context was removed elsewhere. At first that also held for a mirror's skip of what another chain had acknowledged (`chains/mirror-skip-outlasts-acknowledgement`), and cost every provider its committed pieces (`chains/deletion-drops-skipped-pieces`), and rejected a removal that had been missing (`chains/deletion-rejects-skipped-removal`). Void marks count for nothing.

**Test.** `TestASkipStandsOnceAnotherChainOfItsProviderHasGoneOn`, `TestForgettingAlsoForgetsWhatWasOvertaken`, `TestASkipOutlastsDeletion`, `TestAMirrorsSkipDoesNotOutlastWhatWasAcknowledged`, `TestASkipOnAChainWithoutForksIsTriedAgainAfterDeletion`, `TestARemovalThatWasSkippedAsMissingCountsOnceItsAdditionDoes`.
