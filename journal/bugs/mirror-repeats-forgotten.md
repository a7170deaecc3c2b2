# A mirror applied an old removal that the ledger had forgotten

**Found by** the random model `TestWhatWasDecidedStaysSo`.

**How it showed.** On a shared chain with a rejected advertisement, a mirror that lagged removed a context that had since been added again.

**Cause.** Its walk went on past the other chain's rows, and took a swept advertisement for new. Or it had once rejected that advertisement, and judged it again by a mark that had outlived the row.

**Fix.** An advertisement without a row or mark, before one that a forgetful chain of its provider has applied, is not applied. The sweep drops an advertisement's marks with its row.

**Test.** `TestAMirrorRepeatsNothingThatIsForgotten`.

The generator of random chains found a relative: an old head whose advertisements a mirror had applied was taken for a fork, and moved the chain's cursor back. A walk that finds nothing new is no fork (`TestAnOldHeadThatAMirrorAppliedIsNoFork`). Nor is a head at a new address that misses such a stale one (`TestAMovedChainIsFollowedPastAStaleHeadThatAMirrorApplied`).
