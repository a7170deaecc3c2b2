# After a reset, a shortened answer keeps older contexts in place of the newest

**Found by** a model that did not write the code, whose checker faulted three default answers of a crowded hash in one run of random faults. That record is lost, so it is not proved that this was their cause.

**How it shows.** A provider advertises while its entries are being fetched again. A default answer then has 64 of its old contexts, and none of the new. Every record is true, and the answer says that it is shortened.

**Cause.** Nodes take the highest generation for the newest context. A [refill](../refilling.md) gives an old context a new generation when its first entries return, which may be after later advertisements, or in another order.

**Fix.** A reset keeps the generations. After a reindex or a deletion, all contexts get new ones in the old order, before any entries or advertisements. See [one-way-to-read-again](../one-way-to-read-again.md).

**Test.** `chains/refill-reorders-contexts`, and `TestARefillKeepsTheOrderOfContexts`.
