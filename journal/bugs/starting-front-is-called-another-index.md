# A front that was starting was called another index

Seen once by a model that did not write the code.

**How it showed.** A gateway gave 503 "answered for another index" just after its only front restarted.

**Cause.** A front refuses lookups without naming a cluster until it has a shard map. Both clients took no name for another name. The 503 was right, and its reason was not.

**Fix.** The error says that the server names no index, as when it is still starting. That costs nothing.

**Tests.** `TestAServerThatIsStartingIsNotCalledAnotherIndex` and `clients/starting-front-is-called-another-index`.
