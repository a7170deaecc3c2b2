# A restored folder finished a replacement, and dropped what had been added meanwhile

Suspected from reading by a model that did not write the code, and shown by another.

**How it showed.** A folder was copied during the first stage of a replacement. Content was then added to the context and acknowledged, while the replacement stayed open. A run from the copy exited with 0, and that content was gone (`publish/restored-folder-drops-additions`).

**Cause.** The second stage removes the context, and adds again only what the folder has.

**Fix.** An addition goes to the temporary context too. So if the index has read another branch, the run first compares that context's count of hashes with what the folder sent. If the index has more, the replacement stops, and each run names the context until it is replaced or removed.

At first it counted only what the folder had when the run began, and so took another process's addition for a lost one (`publish/busy-folder-called-older-copy`).

A plain `provider reset` counts a context again from what can still be fetched, though the rest stays listed. After one, the two counts agreed, and the addition was dropped (`publish/reset-hides-lost-additions`). The index now says whether a count is unfinished. The run then waits until all of its own hashes are counted, and stops if more are still to come.

**Tests.** `TestAnAdditionByAnotherProcessDoesNotMakeAFolderAnOlderCopy`, `TestARestoredFolderKeepsWhatALostBranchAddedDuringAReplacement`.
