# Losing the leader's region refused the answers that were changing

Found by a model that did not write the code.

**How it showed.** The leader and a node froze together in the middle of a round. Lookups of what that round changed failed, at nodes and through a front.

**Cause.** The next leader must finish a round whose [intent](../regions.md) is logged, and so waits 2.75 s for the lost node's lease. With the election and its round trips, the doubt lasts 3.7 to 4.4 s. A node let a lookup wait for 1.5 s, and a front for 3 s.

The doubt cannot end sooner. The lost node may have prepared, and the old leader published. Or it may never have heard of the prepare, and still give the old answer.

**Fix.** A lookup in doubt may use all of its request's 4.5 s, at the node and at whoever forwards it. A node still refuses once the catalog is away, or if only its own store has kept the lookup waiting for 1.5 s.

**Cost.** Such lookups wait up to 3 s longer before they fail. A node that is cut off refuses them after up to 2 s, not 1.5. A stream that carries nothing else is taken for dead meanwhile, and opened again.

**What is left.** The margin is small. With regions 80 to 150 ms apart, a lookup that began at the very moment of the loss was still refused in 5 of 100 simulated runs: twice the election took too long, and three times the whole wait did. `TestKnownIssueLosingTheLeadersRegionRefusesAnswersThatWereChanging` shows that with a slowed election, and is expected to fail. A node also holds only 16,384 waiting requests.

**Tests.** `TestLookupsInDoubtWaitOutTheLossOfTheLeadersRegion`, `TestALookupInDoubtMayWaitOutALostNodesLease`, `catalog/lost-region-refuses-changing-answers`.
