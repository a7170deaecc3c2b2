# An earlier publisher that was read again late undid what a later one had done

**Found by** a model that did not write the code (`chains/returning-publisher-removes-again`, `chains/late-publisher-undoes-update`, `chains/old-removal-erases-later-one`).

**How it showed.** After deletion for silence the later publisher returned first. The earlier one's old removal then deleted its acknowledged content, and set the old address.

**Cause.** A chain does not wait for one that is gone, and what it read again was applied as if it were new.

**Fix.** An advertisement that is read again keeps its first position as a rank, and changes nothing that a higher rank has set or removed, even of a context that has no entries yet. A forgotten one takes the rank of the one before it, so ranks are only approximate between publishers that took turns. `reset --forget` may be meant to change the order, so it has no ranks, and a chain then waits for an earlier one that is stuck, until the operator revokes that.

**Test.** `TestPublishersMayReturnFromDeletionInAnyOrder`, `TestAPublisherThatReturnsLateRevivesNothingThatWasRemovedMeanwhile`, `TestAnOldRemovalDoesNotEraseALaterOne`.
