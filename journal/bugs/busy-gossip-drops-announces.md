# One publisher's gossip made workers drop the announces of others

**Found by** a model that did not write the code (`chains/busy-gossip-drops-announces`).

**How it showed.** Publishers that had moved gossiped a removal during another's burst, or while the catalog was down. The removals were never applied.

**Cause.** Announces were committed one at a time, behind a queue of 32. What did not fit or failed was left for polling, which finds no new publisher or address.

**Fix.** A worker queues the newest announce of each publisher and set of addresses, up to 4,096 of them, and tries each again until the catalog takes or refuses it. The queue is in memory, so a worker that stops still loses it.

**Tests.** `TestABurstOfGossipKeepsNoOtherAnnounceOut`, `TestAGossipedAnnounceOutlastsAnOutageButNotARefusal`.
