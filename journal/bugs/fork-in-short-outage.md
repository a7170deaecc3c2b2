# A short outage of home let another address replace the chain

**Found by** a model that did not write the code.

**How it showed.** In 3 s, a libp2p process left behind wiped acknowledged content (`chains/blip-lets-leftover-fork`). After `reset --forget`, a stranger's earlier chain was applied (`chains/forget-lets-stranger-fork`).

**Cause.** Whichever address answered in home's place was excused from being announced. A chain with no cursor asked nobody before it took a head. And a declined head could be recorded as the chain's.

**Fix.** Only home forks unannounced. A head that leaves out the last one followed is a fork, with or without a cursor. A declined head is not recorded.

**What that fix broke,** as another model that did not write it showed. A stale head that was recorded as the last one followed made every later one a fork (`chains/stale-home-stops-moved-chain`), so one that is applied no longer counts. A declined head was not walked again when an earlier announce came late (`chains/late-announce-blocks-new-chain`), so a new announce now clears the list.

**Tests.** `TestALateAnnounceDoesNotHoldUpANewChain`, `TestVouchedAddressThatIsNotHomeForksOnlyIfAnnounced`, `TestForkAtAFallbackAddressMustLeadThroughTheAnnouncedHead`, `TestStrangerCannotReplaceAChainThatIsReadAnew`, `TestDeclinedHeadIsNotRecordedAsTheChains`.
