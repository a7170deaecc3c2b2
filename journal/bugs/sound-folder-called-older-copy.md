# A folder that was never restored was called an older copy

Found by a model that did not write the code.

**How it showed.** A large first stage was skipped midway, and its content added again. The run exited with 2 (`publish/sound-folder-called-older-copy`). No release had it.

**Cause.** The third stage had come to compare counts on every chain, and the index counts the skipped pieces too.

**Fix.** If the index has read no other branch, it is enough that it lists the target.

**Test.** `TestAFolderWithTheOnlyBranchIsNoOlderCopy`.
