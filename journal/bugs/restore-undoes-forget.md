# A restore undid `provider reset --forget` in silence

**Found by** a model that did not write the code (`operator/restore-undoes-forget`).

**How it showed.** The operator revoked a publisher and dropped its content. After a restore with the saved orders, `catalog open` succeeded, and that content was served again.

**Cause.** `open` refuses if the orders show a chain that was read anew, but `reset` did not save them.

**Fix.** It does, and leaves its note with the workers, as other orders do.

**Test.** `TestARestoreDoesNotUndoAResetInSilence`.
