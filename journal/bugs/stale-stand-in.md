# A copy of the last head could stand in for a publisher for good

**Found by** a model that did not write the code.

**How it showed.** A provider's new chain at a new address was never followed (`chains/replay-blocks-move`). A home that takes 2.5 s for a head was never heard again after one outage (`chains/slow-home-never-heard-again`).

**Cause.** Any address that repeated the head counted as one in use that still answers. And a home that had failed once was only ever given 1 or 2 s.

**Fix.** A stand-in is stored, and keeps others from forking, only once it has brought a new head, [at a price](../addresses.md). A home that runs out of its short time is asked again with the full time and nobody waiting. A hurried request does not make an address in use silent.

**What that fix broke,** as another model that did not write it showed. An address that only echoed was not stored, so a provider that moved and published nothing could be forgotten (`chains/moved-address-is-not-kept`, `chains/restore-forgets-moved-address`). The ledger therefore keeps up to eight *copies*: addresses that have served the head. They are asked like announced ones, earn no trust, and outlast announces and restores. An old server that stayed up also left the chain `unfollowed`, which kept `catalog open` refusing (`chains/stale-home-blocks-open`). An old head no longer counts while another address serves the chain's own, unless it is announced.

**Tests.** `TestAnOldServerThatStaysUpLeavesTheChainFollowed`, `TestCopyOfTheLastHeadDoesNotKeepAPublisherFromMoving`, `TestSlowHomeIsHeardAgainAfterAnOutage`, `TestAMovedAddressOutlastsAnnouncesAndARestore`, `TestCopiesGiveWayOnlyToOneThatServesMore`.
