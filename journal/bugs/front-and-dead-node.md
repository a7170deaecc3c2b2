# A client of a front and a dead node got errors in place of "nobody has it"

**Superseded** by [one index for life](../one-index-for-life.md).

**Found by** a model that did not write the code (`operator/front-and-dead-node-fail-misses`).

**How it showed.** A new client with those two URLs found what was there, and failed every lookup of what was not. 202b94c answered them.

**Cause.** A client says "nobody" only once most of its URLs are known to lead to one index. A front's layout vouched for fronts only.

**Fix.** It lists the digests of the nodes' URLs too, which gives no reader an address to ask.

**Cost.** 19 bytes for each node in a front's layout. A reader that guesses a private node's URL can confirm it.

**Test.** `TestAFrontVouchesForTheNodesWithoutNamingThem`.

## Spares and replaced nodes

The same happened with the URL of a spare that had died, or of a node that had been replaced (`operator/front-and-dead-spare-fail-misses`). No shard map names those.

**Fix.** The catalog's list of fronts' URLs now takes every find URL that it sees: fronts, nodes and spares. It keeps all that are in use, and the last 256 that are not. Servers are sent only those that the map lacks, so a cluster of 1,000 nodes sends no more than before. Both clients and the relay read the same digests, so none of them changed.

We also considered logging a node's URL only when it leaves the map. A leader that died between those two records would lose it.

**Test.** `TestTheURLsOfReplacedNodesAndDeadSparesStayKnown`.
