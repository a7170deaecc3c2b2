# Two rolled-back nodes outvoted four that contradicted the catalog

**Found by** a model that did not write the code (`rollback/shared-rollback-shows-past`).

**How it showed.** Two nodes and the catalog went back to one snapshot, and answered from it.

**Cause.** One group's majority vouched for the log, and contradictions were ignored.

**Fix.** While a node of the map and of this cluster contradicts the log, the leader grants and publishes nothing, and tells nodes to stop. That lasts until the node's name reports other data or loses its place. A leader that no lease vouches for first gives every node 2.75 s to report. The log names such nodes, so stopping them and the leader hides nothing.

**Tests.** `TestNoNodeAnswersWhileAnotherContradictsTheCatalog` in `sim`. `TestANodeThatIsFurtherStopsAllUntilItIsEmptied`, `TestALaterLeaderKnowsOfAWitnessThatHasStopped` and `TestANodeOfAnotherClusterOrOfNoGroupStopsNobody` in `catalog`.
