# Nodes that had been replaced vouched for a catalog that was rolled back

**Partly superseded:** the wait for a worker, and what was left, by [witnesses-after-a-power-cut](../witnesses-after-a-power-cut.md).

Found by a model that did not write the code, in checking [the argument that no program could tell](rollback-goes-unnoticed.md#what-no-program-can-tell).

**How it showed.** Two nodes of a group were replaced while down. Everything stopped, and the members came back with disks from before. The two old nodes agreed with that log, and gave stale answers.

**Cause.** The argument counted only the nodes of the old shard map as witnesses. There were two more kinds:

- The nodes that had taken their places did report later data. The leader ignored that, since its map did not have them.
- Workers outlast a rollback of the members, but noted only operator commands, and nothing waited for one.

**Fix.** A later shard map stops all lookups, whoever shows it. Workers note the latest visible one in the file `last-shard-map`, within half a second. The finding is logged, so it outlasts the leader and the witness.

Our first form compared the maps' versions. Another model showed that a rolled-back log soon makes as many maps of its own (`rollback/new-maps-silence-successors`). A node outside the map now also counts if it has shards, unless the operator replaced it during its dispute.

A replacement copies from a node of the group, which then has later data. So none has happened where all three nodes agree. If the other groups could finish a round, the leader waits for a worker or the archive.

**Cost.** After a power cut of one or two groups that leaves a node dead, lookups wait until a worker has started, or for `hushdex catalog trust`. An operator who rolls back members and nodes on purpose, past a change of the map, needs that command too. At first it overruled workers even when it was refused (`rollback/refused-trust-takes-effect`).

**What is left.** The only running workers may have lost their folders, been rolled back as well, or been down during the replacement. Every readable disk is then as after a plain power cut. Waiting for the third node would close that, but then no cluster of one group would survive a power cut with one dead node unaided. We also let a worker without a note end the wait, since every worker is such a one after an upgrade. An archive that is unreachable for 10 s is no witness.

**Tests.** `TestReplacedNodesWaitForAWorkerWhichKnowsOfTheirReplacement`, `TestANodeOutsideTheShardMapDisputesALogThatLacksItsPlace`, `rollback/replaced-nodes-vouch`. `TestKnownIssueNodesThatWereReplacedWhileDownVouchForACatalogRolledBackToThen` shows what is left.
