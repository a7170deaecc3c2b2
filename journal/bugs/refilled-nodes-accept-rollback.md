# Nodes whose mark had no epoch accepted a catalog that was rolled back

Found by a model that did not write the code.

**How it showed.** Two nodes refilled from their group, and the catalog then went back to an older state. Once new steps took its head past their position, they vouched for it and skipped those steps. Over half of the hashes acknowledged since read as absent, and removed ones showed (`rollback/refilled-nodes-accept-rollback`, in each of its three ways).

**Cause.** A copy of the records gave a mark with no epoch, and so did a publication inside a slice. The catalog took an unknown epoch for agreement.

**Fix.** Pages carry their source's mark, and a feed ends with its epoch, so a node knows the epoch of every position that it stores. A mark without one contradicts the log, unless [an older release wrote both](../marks.md). A node that is contradicted gives no pages, and a copy counts only if its source's mark turns out to lie on the node's own log.

**Tests.** `TestRefilledNodesKnowTheirMarks`, `TestOnlyWhatALegacyReleaseWroteIsExcusedAnEpoch`, `TestPagesFromAnotherLogAreNotKept`.
