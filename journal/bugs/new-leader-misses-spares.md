# A new leader refused `group add` with "0 are up", while spares ran

Found by a model that did not write the code.

- **Showed:** Once, just after an election.
- **Cause:** A leader knows nodes only from their reports to it, and planned the command before they had found it.
- **Fix:** In its first 2 s, after which silence means that a node is down, a leader refuses no group command. It waits, and plans it again.
- **Cost:** Such a refusal comes up to 2 s later.
- **Test:** `TestANewLeaderHearsFromTheSparesBeforeItRefusesAGroup`.
