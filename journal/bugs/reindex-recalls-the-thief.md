# A reindex repeated a theft that going back in time had undone

Found by a model that did not write the code.

**How it showed.** A worker moved with its folder from the original to the index of `restore --until`. That index was later reindexed, and a plain `catalog open` showed the thief's removal again.

**Cause.** The worker still had its note of the thief's head and address. The reindex took any note past the branch for a step that it had lost.

**Fix.** No note from the original of a branch counts as lost. The restore has already listed what it left out. It costs nothing.

**Tests.** `TestTheReindexOfABranchHasLostNothingOfItsOriginal`, `operator/reindex-recalls-the-thief`.
