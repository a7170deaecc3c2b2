# `publish` from an older copy waited out its timeout

Found by a model that did not write the code.

**How it showed.** A run without a change waited for ten minutes, and then advised the same command.

**Cause.** The index never acknowledges again a head that it has since undone or forgotten.

**Fix.** If that is so, and the index has finished with a head that the folder lacks, the run stops after 5 s with `ErrOlderCopy`, and names both cures.

**Tests.** `TestARestoredFolderDoesNotWaitForAHeadThatWasUndone`.
