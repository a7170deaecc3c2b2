# A catalog answered although its archive showed that it had lost changes

Found by a model that did not write the code.

**How it showed.** One of three machines was down during a takedown, and the other two then lost their disks. The cluster was started from the survivor, as the manual advised. Status said that the archive was ahead, and lookups showed the content.

**Cause.** An archive that was ahead only held changes up. The empty nodes were refilled to the old state, and then counted as the majority that verifies the log.

**Fix.** A node, a worker's note and the archive now stop lookups alike, in `leader.outOfDate`. The archive must have a change that the log lacks: a first version also stopped for a later election (`operator/election-in-archive-stops-restored-backup`). Its word is logged, so it outlasts an election and an outage of the store. After a restart of most members, no node answers until the archive has been read, has given an error, or has hung for 10 s.

A node that reports an empty folder before the log is verified is logged too. It counts as a witness only if the archive agrees with the log. So without an archive, a cluster that restarts with too few of its old nodes waits for the others, or for `catalog trust`. A leader that never saw such a node empty cannot know, but a node learns of its group only from a leader.

**Tests.** `TestAStaleCatalogLearnsThatTheArchiveIsAhead`, `TestAnArchiveThatIsAheadStopsTheCatalogUntilItIsOverruled`, `TestAnArchiveThatIsAheadByNoChangeOnlyHoldsUpChanges`, `TestANodeThatWasRefilledIsNoWitness`, `TestNodesVerifyTheLogOnlyOnceTheArchiveCouldHaveSpoken`, `rollback/stale-survivor-ignores-archive`.
