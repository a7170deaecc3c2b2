# A removal waited for a gap that was long over

**Found by** a model that did not write the code, and a random test.

**How it showed.** After a fork at a mirror's head, or a stale head with two mirrors, a removal waited until the operator ran `provider accept`.

**Cause.** A chain [takes over a gap](gaps-with-a-partial-mirror.md) from the row of an advertisement that another has applied. The row does not say that the gap's end was applied later, and the chain never came to that end.

**Fix.** Each provider's row lists its superseded contexts until they are removed. A chain that cannot see the end of its gap asks the ledger, and leaves the gap if no provider has any. That covers the providers of every publisher that shares one with it, since those take its rows as word that a gap is over. A provider from before the upgrade, or one that has had over 32 at once, has no list until it is rebuilt. It counts as in a gap if the last advertisement of any of its publishers was, and a chain may then wait as before.

**Cost.** One query in each round that is in such a gap.

**Tests.** `TestAForkAtAMirrorsHeadInsideAGapNeedsNoOperator`, `TestAStaleHeadInsideAMirrorsOldGapNeedsNoOperator`.

**The fix had a bug**, found by a model that did not write the code (`chains/second-publisher-ends-gap`). Any advertisement outside a gap emptied the list, also one on another chain, so content vanished for a while. Only a removal now takes a context off it (`TestAnotherChainOfTheProviderEndsNoGap`).
