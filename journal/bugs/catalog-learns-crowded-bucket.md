# The catalog learnt that a crowded bucket had been asked for

**Found by** a model that did not write the code, in [the design of buckets' shares](../bucket-shares.md#what-is-left).

**How it showed.** A node's next report named the crowding provider. One that crowds a single bucket, and can read the catalog's traffic, so learnt when that bucket was asked for.

**Cause.** Only a lookup finds crowding, and all of status went through the catalog.

**Fix.** `hushdex status` asks the nodes itself, on a protocol of the mesh that only nodes and operators may speak. Finding crowding without lookups would have taken a reading of the bucket for each write, and the catalog's sample is too thin for 1,100 keys.

**Cost.** Status connects to every node that serves, and waits a second for one that is silent, of which it gives notice.

**What remains.** A node must ask the catalog when an answer is in doubt. A provider that keeps changing one bucket, and reads the catalog's traffic, can so tell that some lookup met some change. Asking at all times would hide it, at a round among the members for each node and moment.

**Test.** `TestTheCatalogDoesNotLearnThatACrowdedBucketWasAskedFor`. The cluster's test of a crowded bucket shows that status still names the provider.
