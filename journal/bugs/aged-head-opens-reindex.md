# A reindex opened at a cached head that showed its age

Found by a model that did not write the code.

**How it showed.** A cache ignored queries, refused POST, and answered `?fresh=` with `Age: 51`. With the workers' folders lost, a plain `catalog open` listed removed content.

**Cause.** `Age` counted as a refusal, after which a restored chain does not wait. Only a rebuild heeded it.

**Fix.** A chain has not caught up while its head's `Age` goes back to before the worker took it up, which is after the restore. A later copy, or the same head from a POST, ends the wait.

**Cost.** Behind such a cache, a reindex waits until the copy expires or is purged, as the chain's status says. A worker's restart begins that wait again.

**What remains.** Without `Age`, [such a cache](cache-ignores-queries.md) sends the same bytes as an idle static server, at every time before its copy expires. That time has no bound, so no wait is long enough, and an endless one would keep every static publisher out.

**Tests.** `TestAnOldCopyIsKnownByItsAgeUntilItExpiresOrAPOSTPassesIt`, `chains/aged-head-opens-reindex`.
