# After a reset, a shortened answer keeps older contexts in place of the newest

**Found by** a model that did not write the code, whose checker faulted three default answers of a crowded hash in one run of random faults. That record is lost, so it is not proved that this was their cause. It is open.

**How it shows.** A provider advertises while its entries are being fetched again. A default answer then has 64 of its old contexts, and none of the new. Every record is true, and the answer says that it is shortened.

**Cause.** Nodes take the highest generation for the newest context. A [refill](refilling.md) gives an old context a new generation when its first entries return, which may be after later advertisements, or in another order.

**To try.** Give every live context its new generation when it is emptied, in the order of the old ones.

**Test.** `chains/refill-reorders-contexts`, which is expected to show it.
