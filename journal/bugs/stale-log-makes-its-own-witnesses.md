# Spares or a new archive vouched for the stale catalog that had filled them

Found by a model that did not write the code.

**How it showed.** A cluster was started from one surviving machine, which had missed some changes. Spares took the lost nodes' places, or an empty archive was attached. Removed content then came back, acknowledged content read as absent, and status was healthy.

**Cause.** A leader goes on with repairs while its log is unverified. It knew that a node which had started empty in the shard map was no witness. But a spare was not in the map while it was empty, and an archive counted once it had a copy.

**Fix.** Nothing that was filled since the log was last verified is a witness for it. The leader logs every store that holds no shard meanwhile, and the position at which that time began. Only an archive that was attached before then vouches.

We did not stop the repairs instead, since the survivor may hold the only copy.

**Cost.** These clusters now wait for `hushdex catalog trust`, as the manual says. So does one whose spares have replaced two nodes of a group since all members restarted, which `TestAGroupThatLosesTwoNodesIsMendedUnderANewLeader` had expected to recover alone. An election may log two more small records.

**Tests.** `TestNothingThatAnUnverifiedLogHasFilledVouchesForIt`, `rollback/spares-vouch-for-stale-survivor`, `rollback/new-archive-vouches-for-survivor`.
