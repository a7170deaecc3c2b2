# A cache that ignores queries let a reindex open at an old head

**Found by** a model that did not write the code.

**How it showed.** Behind nginx with `proxy_cache_key $uri`, `catalog open` succeeded with a removal undone and an addition lost. That needed the workers' folders to be lost too, since their notes name the later head.

**Cause.** `?fresh=` was the only way past a cache, and such a cache answers it like any other request.

**Fix.** Where a head decides something, the worker also sends an empty POST, which HTTP requires a cache to pass on. go-libipni's publisher ignores the method. The POST goes only to a URL that has just served a signed head, follows no redirect, and counts only if it gives another signed head. Other spellings of the path were no option, since caches normalize them and object stores do not.

**Cost.** One more request for each head during a catch-up or a rebuild, or one a minute if the server refuses it.

**What no program can tell.** If the server refuses a POST, and no backup, order or note has a later head, the cache sends the same bytes as a publisher that has nothing new. To wait would keep every idle provider out (`TestKnownIssueACacheThatIgnoresQueriesGoesUnnoticedIfPOSTIsRefused`).

**Tests.** `TestAHeadPassesACacheThatIgnoresQueries`, `TestAPOSTFollowsNoRedirect`, `chains/cache-ignores-queries`.

**A later attempt** made a restored chain wait whenever its server refused the POST. `chains/rate-limit-blocks-open`, whose honest server refuses it, then gave no verdict in 100 s, and three other scripts held. Nothing ends that wait for an idle static publisher, so it was dropped.
