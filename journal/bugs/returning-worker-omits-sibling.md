# A worker that missed a forced opening left out what another reindex of the same backup had removed

Found by a model that did not write the code.

**How it showed.** One backup was reindexed twice, and a provider moved and removed content in between. Its worker was down at the second `catalog open --force`. The content stayed listed after it returned, and through the next reindex.

**Cause.** Notes named a cluster by its count of ancestors, which two restores of one backup share. The worker took the first reindex for a drill.

**Fix.** The roster and each note have the IDs of the cluster's ancestors. A note from another line of restores counts as lost. An opening also dates no note that it was not told. A note grows by about 20 bytes for each cluster.

**Tests.** `TestNoBackupCoversTheNoteOfAnotherRestore`, `TestAnOpeningDatesNoNoteThatItWasNotTold`, `operator/returning-worker-omits-sibling`.
