# Clearing a stray removed the only copy of an acknowledged upload

Found by a model that did not write the code.

**How it showed.** A service added an upload to a context during its replacement, and was lost in the second stage. A run from an earlier copy of the folder exited with 0, and the upload was gone (`publish/stray-takes-acknowledged-addition`).

**Cause.** The run advertised the folder's old content again, and took that for all that the temporary context had to preserve.

**Fix.** That mechanism is deleted. A temporary context that the folder lacks, a *stray*, is named, and goes only when the provider removes or replaces its target.

**Cost.** After such a restore, the context may lack its old content until the provider replaces it.

**Tests.** `TestARestoredFolderKeepsAStrayWithItsAdditions`. Three tests that wanted the old content back now want the stray kept.
