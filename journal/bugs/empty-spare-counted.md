# An empty spare counted as a complete node

**Found by** a model that did not write the code (`catalog/replace-wait-returns-early`, `catalog/replace-counts-empty-spares`, `operator/replace-done-early-loses-data`, `operator/replace-counts-empty-spare`, `record/replace-wait-early`, `record/replace-three`).

**How it showed.** `group replace --wait` said done with nothing copied, the next order was accepted, and one lost disk lost the group. Three orders at once stopped the cluster for good.

**Cause.** A node reports what it holds by its own map, in which a spare owns nothing. The leader took that for the newest map. A replaced node deleted its shards as soon as the map was published, and nothing could take a seating back.

**Fix.** `holds` follows a report through every later map, and each order, round, pair, vouching and status uses it. A replaced node stays in the map as a leaver until its successor is complete. `group cancel` takes back unpublished seatings. A node that gets its place back fetches the unpublished log again and keeps its store, which also frees a cluster that 202b94c had stopped.

**Tests.** `TestASpareThatIsBehindIsNotComplete`, `TestAReplacedNodeKeepsItsShardsUntilItsSuccessorHasThem`, `TestCancelTakesBackSeatingsThatAreNotPublished` and `TestReplacementsAndCancelsAmidFaults` in `sim`.
