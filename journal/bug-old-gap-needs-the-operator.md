# A removal waited for a gap that was long over

**Found by** a model that did not write the code, and a random test.

**How it showed.** After a fork at a mirror's head, or a stale head with two mirrors, a removal waited until the operator ran `provider accept`.

**Cause.** A chain [takes over a gap](bug-gaps-with-a-partial-mirror.md) from the row of an advertisement that another has applied. The row does not say that the gap's end was applied later, and the chain never came to that end.

**Fix.** Each provider's row lists its superseded contexts until they are removed. A chain that cannot see the end of its gap asks the ledger, and leaves the gap if no provider has any. That covers the providers of every publisher that shares one with it, since those take its rows as word that a gap is over. Past 32 contexts, and after an upgrade, the list is unknown until the provider's next advertisement outside a gap, and the chain waits as before.

**Cost.** One query in each round that is in such a gap.

**Tests.** `TestAForkAtAMirrorsHeadInsideAGapNeedsNoOperator`, `TestAStaleHeadInsideAMirrorsOldGapNeedsNoOperator`.
