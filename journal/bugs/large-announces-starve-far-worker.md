# A stranger's large announces got a provider's refused

Found by a model that did not write the code.

**How it showed.** At a worker 150 ms from the catalog, one address sent 60 announces of 30 KiB a second, which the closed index refused. An allowed provider's announces of 700 bytes took 10 s, and nearly half got 503.

**Cause.** Announces of over 512 bytes share 128 KiB, first come first served. Each held its share during the query that refused it.

**Fix.** The query comes first. That alone would not do, since anyone can announce in an allowed publisher's name. So the room is also shared by fair queueing, in bytes, between each publisher's announces of about one size. A flood in a provider's own name and of its own size still competes with it: announces are not signed.

**Tests.** `TestAFloodOfLargeAnnouncesDoesNotHoldUpSmallerOnes`, `links/large-announces-starve-far-worker`.
