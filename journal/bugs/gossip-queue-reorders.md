# The queue of gossiped announces could deliver the newest one early

**Found by** a model that did not write the code, from reading.

**How it showed.** Announces from addresses A, B and A came out as A and B, so the head last announced was not the newest.

**Cause.** A newer announce took the place in the queue of the one that it replaced.

**Fix.** A publisher keeps its places in the queue, and its announces fill them in order. Moving a newer one to the end would have starved a busy publisher.

**Tests.** `TestTheNewestGossipedAnnounceIsDeliveredLast`.
