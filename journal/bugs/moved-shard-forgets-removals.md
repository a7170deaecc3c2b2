# After a move, a refill or a restart, `/metadata` forgot recent removals

Partly superseded by [tombstones](../tombstones.md).

Found by a model that did not write the code.

**How it showed.** Seconds after 200 small contexts were removed, `group add` made `/metadata` give 404 for those whose shard had moved (`tools/moved-shard-forgets-removals`). go-libipni's reader could so miss content that had moved between contexts.

**Cause.** A node keeps only the removals that it has applied itself, and only while it runs.

**Fix.** A node knows from which position it has had each slot. For 70 s after that, it asks the slot's other owners about an unknown alias, and follows the slot back through the nodes that they name (package `recall`). A record counts only if the replies leave no gap in which a later removal could lie. If a node that may know is silent, the answer is 503. Copying the removals with the shard would not have covered a rebuilt provider, whose records stay in a view of the whole store.

**Cost.** Two new messages between nodes. In those 70 s, an unknown alias costs a round trip.

**What remains.** No disk has these records. If every node that applied a removal restarts within its 70 s, `/metadata` gives 404 early.

**Tests.** `TestRemovalsAreRememberedAcrossMovesAndRestarts`, and the script, also with `MODE=replace` and `MODE=restart`.
