# A stranger who replayed old heads slowly stalled chains

**Found by** a model that did not write the code.

**How it showed.** 24 addresses held up a removal for four minutes (`chains/old-heads-stall-chain`). Dripping answers took a worker's whole budget (`chains/stranger-holds-fetch-budget`).

**Cause.** [An earlier fix](stranger-speaks.md) asked first at the address that a head came from, even for a head long applied. [The budget](fetch-budget.md) was shared by publisher, and a stranger chooses the publisher.

**Fix.** The ledger is asked about other addresses' heads before anyone else. An address in use is asked for a block before a stranger. Strangers together get a third of the places for bodies.

**Tests.** `TestAppliedHeadAtAnotherAddressIsNotFetched`, `TestHomeIsAskedForABlockBeforeAStranger`, `TestStrangersOfManyPublishersLeaveRoomForAHome`.
