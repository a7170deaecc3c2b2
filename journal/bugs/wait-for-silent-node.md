# `--wait` ended when the new node was silent for a moment

**Found by** a model that did not write the code (`record/replace-wait-silent`).

**How it showed.** A pause of the spare, or an election, gave "done" in the middle of the copy.

**Cause.** The command waited only for nodes that were up.

**Fix.** It waits until every node that has got its place since the order is up and complete, and names one that is down. `group mend` does the same.

**Tests.** `TestAMoveWaitsForTheNodeThatItSeated` in `cmd/hushdex`.
