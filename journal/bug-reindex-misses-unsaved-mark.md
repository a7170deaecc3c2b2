# A reindex can undo the takedown of a command that was killed, if the workers' folders are lost and `--keep` names several files

Found by a model that did not write the code.

**Cause.** `editRestored` looks for the mark only beside the newest file. A backup of the closed index also removes the mark.

**Open.** No fix has been tried. `operator/reindex-misses-unsaved-mark` shows it, and is expected to fail.
