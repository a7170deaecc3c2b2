# A restored `publish` folder removed the only copy of acknowledged content

Found by a model that did not write the code.

**How it showed.** After a replacement was killed in its second stage, a run from a backup removed the `replacing-…` context and exited 0 (`publish/restored-folder-removes-last-copy`).

**Cause.** Any removal of the target after the folder's settled head counted as the user's wish. Without that note, a replacement from before the backup did too.

**Fix.** Only the run's own `--replace` or `--remove` counts, and only for temporary contexts that the index listed before it. If that run is cut short, the context is left and named until the command is given again.

**Test.** `TestAReplacementFromBeforeABackupRemovesNoStray`.
