# Nodes that could not read their data for a moment left the cluster waiting for an operator

Found by the simulation, on seeds that a change of timing had dealt anew.

**How it showed.** After a power cut, two nodes of a group failed to read their logs at first. Their data then opened, but no node answered until `hushdex catalog trust`.

**Cause.** Such a node reports an empty store. The leader logged it as emptied, and so as no witness against a rollback. It did the same to a node whose data had agreed with the log, and that then started over since it was too far behind.

**Fix.** A report says if the data is only unopened, and the leader then concludes nothing from it. A node whose own data has agreed with a leader's log stays a witness. Each report is a byte longer.

**Tests.** `TestANodeIsAWitnessIfItsOwnDataWasHeard`, `TestPromisesHoldWhileDisksRefuseReadsAndFlushes`.
