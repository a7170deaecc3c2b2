# A cached head made a reindex or a rebuild undo changes

**Found by** a model that did not write the code (`chains/cached-head-undoes-removal`).

**How it showed.** Behind nginx's cache, `catalog open` and `provider reset --forget` succeeded with a removal undone and an addition lost.

**Cause.** A worker looked past a cache only if the head differed from an announce. A restore has only the backup's announces, and an order drops those that the chain has passed.

**Fix.** Only one expected head needs no second request, and there is none during a catch-up or a rebuild, or for a head that has gone back. The second request has three outcomes: it passed caches, it never will, or it failed for now. A catch-up waits out the last.

A cache can also ignore the query, and nginx then leaves no trace. So a rebuild goes back to an old head only if that was announced again, or the operator accepts it. The ledger drops spent announces before a chain is disturbed, so that they do not count as new.

**Cost.** One more request for each new head that was not announced. A denied provider cannot announce, so rebuilding it from an old head takes `provider accept`.

**What is left.** See [caches that ignore the query](cache-ignores-queries.md).

**Tests.** `TestAHeadSaysWhetherItPassedCaches`, and those in `chain/head_test.go`.

**The fix had a bug**, found by a model that did not write the code (`chains/rate-limit-blocks-open`). The second request was sent only once, right after the first, so a rate limit always refused it. It is now tried again where something waits for it (`TestAHeadPassesCachesBehindARateLimit`).

**It also missed a case** (`chains/moved-cache-undoes-removal`). Only the first address's head was doubted, although a publisher that has moved is followed at another (`TestAMovedChainCatchesUpOnlyPastCachesToo`, `TestASlowServerBehindAQuickCacheIsHeard`).
