# A removal came back after a reindex that never opened

Found by a model that did not write the code.

**How it showed.** A provider's removal was acknowledged while a reindexed catalog was closed. That catalog was lost, and the same backup was reindexed while the provider's server gave an older head. A plain `catalog open` listed all the removed hashes.

**Cause.** While an index is closed, a worker keeps its note from before the restore, since the chain may not have caught up with it. What the closed index had applied was only in memory.

**Fix.** The worker also stores the last head of each closed index, and a later reindex must pass them all. An opening merges them. It costs one more line for each publisher and unopened reindex.

**Tests.** `TestWhatAClosedIndexHasAppliedOutlastsFurtherReindexes`, `operator/closed-index-notes-no-removal` with `MODE=unopened` and `MODE=twice`.
