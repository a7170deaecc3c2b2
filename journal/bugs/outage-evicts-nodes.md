# The end of a long outage cost sound nodes their places

**Found by** a model that did not write the code (`record/outage-evicts-sound-nodes`).

**How it showed.** After an outage longer than `--replace-after`, the first node back let the leader replace the other two, which deleted their stores. One lost disk then lost the group.

**Cause.** Silence was counted through an outage of the whole group.

**Fix.** It counts only since the group last had no whole copy up. A replaced node also [keeps its shards](empty-spare-counted.md) until its successor has them.

**Tests.** `TestAnOutageOfAWholeGroupCostsNoNodeItsPlace` in `sim`.
