# An old head cut short the reading of a shared chain after `reset --forget`

**Found by** the chain generator (world 103009).

**How it showed.** A stale server gave an old head while one provider of a shared chain was read anew. The true head then looked like a repeat or a fork, and that provider's later advertisements were never applied.

**Cause.** Reaching any head ended the reading. From then on the other providers' rows ended every walk, though the chain had not come to them again.

**Fix.** Such a row ends no walk until the chain has passed it again.

**Test.** `TestAnOldHeadDoesNotCutShortTheReadingOfASharedChain`.
