# `publish --replace` waited for ever behind the content that it replaced

Found by a model that did not write the code.

**How it showed.** With an addition past the quota, or a lost block of entries, the replacement and all later runs timed out (`publish/replace-cannot-mend-stuck-context`).

**Cause.** The index gives up such an advertisement only when it sees a removal, and the removal waited for the first stage, which waited behind that advertisement.

**Fix.** In those two cases alone, the second stage's removals are appended at once. The temporary context's is not, so the index cannot supersede it. The cost: if the operator then skips the first stage too, the context is empty, as it would be after `--remove`, the only other way out. Both cases are read from the text of the chain's `Reason`, so at other indexers the run still waits.

**Test.** `TestAReplacementFreesAChainThatIsStuckAtItsContext`.
