# Nodes that could not read their data for a moment left the cluster waiting for an operator

Found by the simulation, on seeds that a change of timing had dealt anew, and by a model that did not write the code.

**How it showed.** After a power cut, two nodes of a group failed to read their logs at first. Their data then opened, but no node answered until `hushdex catalog trust`.

**Cause.** Such a node reports an empty store. The leader logged it as emptied, and so as no witness against a rollback. It did the same to a node whose data had agreed with the log, and that then started over since it was too far behind.

**Fix.** Data that starts empty gets a random ID, as the name of an empty file `data/id-*`, and the finding names that ID. So it does not hold against the data that opens later, or against a volume that is mounted late. A node whose own data has agreed with a leader's log stays a witness. Each report is 9 bytes longer.

**Tests.** `TestANodeIsAWitnessIfItsOwnDataWasHeard`, `TestPromisesHoldWhileDisksRefuseReadsAndFlushes`, `rollback/late-disks-count-as-emptied`.
