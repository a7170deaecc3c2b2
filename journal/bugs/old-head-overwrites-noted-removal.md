# An old head overwrote the note of a removal

Found by a model that did not write the code.

**How it showed.** A provider moved, and an advertisement at its new address waited for one round. The chain's `Head` then went back to the old server's. A reindex or `restore --until` listed the content that had been removed since, with status Healthy.

**Cause.** The round that applied the backlog took the old server's head for one that a mirror had applied. And a step without advertisements noted that head, wherever the cursor was.

**Fix.** Such a round leaves `Head` alone, and a note always names the cursor. It costs nothing.

**Tests.** `TestAnOldAddressDoesNotPutBackTheHeadOfAChainThatHasWaited`, `TestAHeadThatGoesBackTakesNoNoteWithIt`, `operator/old-head-overwrites-noted-removal`.
