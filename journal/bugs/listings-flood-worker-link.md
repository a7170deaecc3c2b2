# One burst of listings stopped a far worker for good

**Found by** a model that did not write the code.

**How it showed.** Sixteen readers asked a worker behind 20 Mbit/s for `/providers` at once. From then on every listing got 503 and the worker's chains waited, while status was healthy.

**Cause.** The control client sent each waiting query again every second, and the leader answered each copy. Once the queue was longer than a call's timeout, every call failed. The replies to heartbeats waited in the same queue, but the leader still heard the heartbeats themselves.

**Fix.** A call is repeated, with backoff, or fails only after [silence](../transfers-on-narrow-links.md). Queries and backups have a connection of their own. The client hangs up on a former leader that is still sending replies.

Members also send a large ping back whole. If a query times out and no such ping has returned, the worker goes through another member, or else reports that it is stuck. It then loses its chains, and status names it.

**Cost.** A third connection for each worker, whose handshake the first query to a new leader waits for.

**Tests.** `TestListingsCrossANarrowLinkOnceAndDelayNoHeartbeat`, `TestAFormerLeaderSendsNoMoreListings`, `TestALostQueryIsRepeatedThoughItsLinkNeverRests`, `TestAWorkerSaysSoIfNoLargeReplyReachesIt`, and the scripts `links/listings-flood-worker-link` and `links/deaf-worker-keeps-chains`.
