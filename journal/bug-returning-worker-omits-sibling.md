# If one backup is reindexed twice, and `catalog open --force` does without a worker, content that was removed in between can stay listed

Found by a model that did not write the code.

**Cause.** `recaller.tell` takes the first reindex's notes for a drill's, and they then count as told. Notes name a cluster by its count of ancestors, which two restores of one backup share. They need its ID.

**Open.** No fix has been tried. `operator/returning-worker-omits-sibling` shows it, and is expected to fail.
