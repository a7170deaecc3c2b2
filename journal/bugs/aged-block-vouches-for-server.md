# Under `skip-missing`, a cache that ignores queries vouched for a misrouted server

Superseded by [postponed-entries](../postponed-entries.md).

Found by a model that did not write the code.

**How it showed.** The server answered 404 to everything for 10 s, and its backlog was skipped for good.

**Cause.** `Client.Serves` took any answer to a URL with a query for the server's own.

**Fix.** It also sends a POST, which a cache must pass on. The block from a POST is proof, and a 404 is doubt. If the POST is refused, the GET counts unless its `Age` shows a stored copy. In doubt it tries the head's advertisement too, of which no cache has an old copy while it is new.

**Cost.** One more request for each missing block. A server that answers 404, not 405, to a POST needs `provider skip`. Behind a cache that ignores queries and refuses POST, a missing block waits for the next head.

**What remains.** A cache that ignores queries, sends no `Age` and lets no POST through [cannot be seen](cache-ignores-queries.md).

**Tests.** `TestOnlyTheServerItselfShowsThatItServesBlocks`, `TestANewHeadShowsThatTheServerBehindACacheServesBlocks`, `chains/aged-block-vouches-for-server`.
