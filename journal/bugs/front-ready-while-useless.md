# A front stayed ready with old keys, an old map, or no way to any node

**Found by** a model that did not write the code (`record/front-old-keys`, `rollback/front-keeps-old-map`, `record/relay-cut-front`).

**How it showed.** Cut from the catalog, a front went on taking a retired key, and failed half of all lookups after a drain. Cut from the nodes, it failed one relayed lookup in sixteen. It passed `/ready` throughout.

**Cause.** Word from the catalog or from any ready node was enough, although only the catalog brings maps and keys, and only nodes bring answers.

**Fix.** A front always probes nodes, and is ready only while one that is ready has answered within a lease. Otherwise it leaves the list, and status names it. A reply has the node's map version, and stands in for the catalog only if that is no newer than the front's. `key retire` waits out that lease, and for every front that the catalog hears to reach the change.

**Cost.** `key retire` takes 3 s longer. Each front sends a few probes a second.

A cut from only one group is [a bug of its own](front-cut-from-one-group.md).

**Test.** `TestAFrontThatReachesNoNodeIsNeitherReadyNorListed`, `TestAFrontThatMissesANewKeyIsUnreadyWithinALease` and `TestAWipedFrontIsReadyOnlyWithAllThatWasPublished`, in the simulation, and `TestRetiringKeysWaitsForALeaseAndForEveryFrontThatServes`.

**The fix had a gap**, found by a model that did not write the code (`clients/retired-key-outlives-hung-disk`). A front or spare whose disk hung still heard the catalog, so it stayed ready with a retired key, and such a front kept `key retire` from returning. Spares probe the nodes always, as fronts do, and a reply names the node's keys. A server that has not stored them 2 s later is not ready, and a front reports that it is catching up. Only keys count, or fronts that lag under load would all leave at each move of a shard. The catalog's replies name the published keys too, for a spare that reaches no node. `TestAFrontOrSpareThatCannotStoreNewKeysIsUnreadyWithinALease` and `TestASpareThatHearsOnlyTheCatalogAndCannotStoreNewKeysIsUnready` show it.

**A server that was away** still took a retired key for some milliseconds after a restart or a pause. A model that did not write the code found that (`clients/returning-spare-takes-retired-key`). The 2 s ran from when it first heard of the change. It is now ready only within a lease of a request whose reply agreed with its keys, so a reply that waited through a pause counts for nothing. `TestASpareThatReturnsIsReadyOnlyWithTheKeysThatChangedMeanwhile` shows it.
