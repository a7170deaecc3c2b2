# The reindex of an index made by `--until` waited for a publisher that only the original had

Found by a model that did not write the code.

**How it showed.** A worker moved from the original to the new index with its folder. After a later reindex, only `catalog open --force` succeeded.

**Cause.** The worker recalled no note of the original, but still listed every publisher that it had ever read.

**Fix.** One rule decides both: nothing counts that was noted before the index went back in time. A publisher that a worker has only taken over is now noted with its cluster too. It costs nothing.

**Tests.** `TestABranchListsNoPublisherThatOnlyItsOriginalHad`, `operator/branch-reindex-awaits-originals-publisher`.
