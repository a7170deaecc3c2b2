# A slow new address was never followed while the old one answered

**Found by** a model that did not write the code (`chains/slow-new-address-is-never-followed`).

**How it showed.** A publisher moved to a server whose head took 2.5 s. Its removals were never applied.

**Cause.** Other addresses got 2 s for a head, and 10 s for a block, where the limits are 10 s and 270 s.

**Fix.** A request that runs out of those 2 s is made again with nobody waiting, and the next round takes its head. A request for a block goes on at any address that has served the head. Strangers get only half of the room for those. An address that hangs now costs one request in the background.

**Tests.** `TestASlowAddressIsHeardBesideAStaleHome`.
