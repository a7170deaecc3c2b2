# Behind a cache, `skip-missing` dropped a backlog while the server answered 404 to everything

Superseded by [postponed-entries](../postponed-entries.md).

Found by a model that did not write the code.

**How it showed.** A server behind nginx was misrouted for 10 s, and all its waiting uploads were skipped for good.

**Cause.** A block counts as missing only while the publisher serves another. The worker asked for one that it had just fetched, so the cache answered. Any other address could answer too.

**Fix.** That request goes past caches, and only to the address whose 404 counts. If that refuses the query with anything but "not found", the plain URL is tried. Entries, advertisements, lists and refetches share the check.

**Cost.** A server that answers 404 to every query needs `provider skip`. A cache that ignores queries can still answer for its server.

**Tests.** `TestOnlyTheServerItselfShowsThatItServesBlocks`, `chains/cache-hides-misrouted-server`.
