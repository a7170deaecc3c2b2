# Merges used up a full node's reserve, so `group add` never relieved it

**Found by** a model that did not write the code (`record/merges-eat-spent-reserve`, in 2 runs of 10).

**How it showed.** A full group spent its reserves on a shard map that freed nothing, as after `group cancel` or `key rotate`. The next `group add` could not be logged, and nothing was acknowledged.

**Cause.** The idle store began a sweep of merges in the freed room. A sweep keeps its inputs until it has passed their last slots, so it stuck half way with the disk full.

**Fix.** While its reserve is spent, a node merges only what frees room.

**Tests.** `TestASpentReserveIsNotLeftToMerges` and `TestReclaimingMergesOnlyWhatFreesRoom`.
