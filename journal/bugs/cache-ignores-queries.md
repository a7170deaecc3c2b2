# A cache that ignores queries let a reindex open at an old head

**Found by** a model that did not write the code.

**How it showed.** Behind nginx with `proxy_cache_key $uri`, `catalog open` succeeded with a removal undone and an addition lost. That needed the workers' folders to be lost too, since their notes name the later head.

**Cause.** `?fresh=` was the only way past a cache, and such a cache answers it like any other request.

**Fix.** Where a head decides something, the worker also sends an empty POST, which HTTP requires a cache to pass on. go-libipni's publisher ignores the method. The POST goes only to a URL that has just served a signed head, follows no redirect, and counts only if it gives another signed head. Other spellings of the path were no option, since caches normalize them and object stores do not.

**Cost.** One more request for each head during a catch-up or a rebuild, or one a minute if the server refuses it.

**What no program can tell.** If the server refuses a POST, and no backup, order or note has a later head, the cache sends the same bytes as a publisher that has nothing new. To wait would keep every idle provider out (`TestKnownIssueACacheThatIgnoresQueriesGoesUnnoticedIfPOSTIsRefused`).

**Tests.** `TestAHeadPassesACacheThatIgnoresQueries`, `TestAPOSTFollowsNoRedirect`, `chains/cache-ignores-queries`.

**A later attempt** made a restored chain wait whenever its server refused the POST. `chains/rate-limit-blocks-open`, whose honest server refuses it, then gave no verdict in 100 s, and three other scripts held. Nothing ends that wait for an idle static publisher, so it was dropped.

**A search for another way past.** We put nginx 1.22 with `proxy_cache_key $uri` before a static nginx, changed the head, and sent 33 kinds of request. Each also went to a static nginx whose head had never changed, with no cache. A second cache had `$host` in its key too.

| Varied | Tried |
|---|---|
| Method | HEAD, POST, OPTIONS, TRACE, PROPFIND, QUERY |
| Directives | `no-cache`, `no-store`, `max-age=0`, `Pragma` |
| Ranges and conditions | One range, two, `If-Match`, `If-None-Match`, `If-Modified-Since`, `If-Unmodified-Since` |
| Other headers | `Authorization`, `Cookie`, `Accept`, `Accept-Encoding`, `Origin`, `Upgrade`, `Content-Length` |
| Target | A query, `//`, `/./`, `/x/../`, `%68ead`, `;a`, a final slash, upper case, the absolute form, another spelling of the host, HTTP/1.0 |

None gave the new head. Every reply of the first cache had the status, headers and body of the idle server's, but for the boundary of a multipart reply. `Date` was left out of the comparison, since nginx writes its own. We tried no method that may write, and no other cache.

So a worker that opens for the idle server opens for the stale cache too. It could only refuse both, as in the attempt above, or wait out a lifetime that neither states. A CDN that keys on the raw path might be passed by `%68ead`, but this one would still be left. The fault ends by itself when the cache expires.
