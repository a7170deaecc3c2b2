# With one group down, go-libipni's reader said "nobody" for other groups' content

**Found by** a model that did not write the code.

**How it showed.** With one group of two dead, a quarter of all lookups gave an empty answer and no error (`tools/dead-group-empties-stock-answers`).

**Cause.** `/encrypted/` is routed by the content's key, and `/metadata` by the context's alias. The reader reports only the first request's errors.

**Fix.** `/encrypted/` answers 503 for a hash that has providers unless a ready node of every group that owns shards has answered a probe of this server in the last second. A node cannot tell where a small context's alias lies, so it cannot refuse less.

**Cost.** While a group is down, that reader gets errors for all content that has providers. "Nobody" and takedowns are still answered, and other readers are not affected. Every node has the large contexts, so their lookups could be spared, if `/metadata` were also routed around the dead group. That is not built. A server that has such readers probes every node once a second.

**The first fix** believed the catalog's list of groups that are down. Another model showed that this took no news for good news behind a cut link, believed an old list for ever (`tools/cut-server-misjudges-groups`), and counted a new group that owned nothing (`tools/group-add-fails-stock-lookups`).

**Tests.** `TestAStockLookupThatFindsProvidersFailsWhileAnyGroupIsDown`, `TestCoverageNeedsAFreshReplyFromEveryGroupThatOwnsShards`.
