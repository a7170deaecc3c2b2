# A worker's crash lost the note of an acknowledged removal

Found by a model that did not write the code, from reading.

**How it showed.** The whole cluster was killed just after it had acknowledged a removal. In the reindex the publisher served an older head, and a plain `catalog open` listed the removed content.

**Cause.** Heads reached the worker's file in the background, once a second, and never while its disk was full.

**Fix.** A step that removes a context is sent only once its last advertisement is on the worker's disk, as was already so for a new address. Earlier steps that commit meanwhile do not put the note back. Since chains now wait for syncs, one that takes 20 s counts as a hung disk.

**Cost.** Such a step waits for one rewrite of the file, with two syncs, which all waiting chains share. The file has about 170 bytes a publisher. A worker that cannot write hands the chain on at its next removal. If none can, the chain waits and its status says why. A crash can still lose the last second's notes of additions and updates, which no backup promises to keep.

**Tests.** `TestTheNoteOfARemovalOutlastsAPowerCut`, `TestARemovalIsNotedAheadOfItsStepAndStaysSo`, `TestARemovalDoesNotWaitForEverForASync`, `TestAFullDiskHoldsUpOnlyANewAddressOrARemoval`, `operator/crash-loses-note-of-removal`.
