# A server that fails every query kept a reindexed cluster closed

**Found by** a model that did not write the code (`chains/failing-query-blocks-open`).

**How it showed.** A publisher answered `?fresh=` with 500. Its chain never counted as caught up, and `catalog open --force` left it out of answers.

**Cause.** [The fix for cached heads](cached-head-undoes-removal.md) took every 5xx status for a cache whose server is down.

**Fix.** The worker tells the two apart. After 10 s of such answers, it asks for a random block, which no cache can have, with and without a query. A dead server fails both, and one that cannot read its head fails neither. Only if the query alone fails, twice, does that count as a refusal, like a 400. Going by the status would have been simpler, but a server with a broken database also sends 500 through its cache.

**Cost.** Such a provider is back 10 s later. A server that fails unknown blocks too, or only the head's query, looks like a broken one behind a cache, and needs `provider accept-rollback`.

**Tests.** `TestAServerThatFailsQueriesIsToldFromACacheWhoseServerIsDown`. `chains/moved-cache-undoes-removal` still holds.

**The fix had a bug**, found by a model that did not write the code (`chains/down-server-counts-as-refusal`). A front that serves a static copy, and passes only queries to a dead server, passed that check. A status from 502 up now never counts as a refusal, nor does one that a POST gets too. A cache that ignores queries is also doubted while its server is down (`TestACacheThatIgnoresQueriesProvesNothingWhileItsServerIsDown`), and asked again if that has just returned (`TestAServerThatHasJustReturnedGetsAnotherPOST`).
