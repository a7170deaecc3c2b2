# `/metadata` gives no answer for unknown contexts if a drained group is stopped at once

Partly superseded by [tombstones](../tombstones.md).

Found by a model that did not write the code. It is a cost of [asking a slot's earlier holders](moved-shard-forgets-removals.md).

**Cause.** For 70 s, only the drained nodes can know of a recent removal, and their silence is no proof that there was none.

**Open.** The fix stays, since its bug was a wrong answer. A cure would copy the removals with the slot, which has not been tried. `tools/drained-group-stalls-metadata` shows it, and is expected to fail.
