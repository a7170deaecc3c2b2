# A leader that could not hear put off the election for up to 2 s

Found by the simulation.

- **Showed:** `TestOneFaultAtATimeLeavesEveryShardAnswered`. The leader was deafened just after a prepare, and a group answered nothing at once for over a second.
- **Cause:** Raft checks its quorum once a second, and the leader's heartbeats go on until a check fails.
- **Fix:** After half a second with no word from a majority, the leader tells its most advanced follower to campaign. We had first loosened the test's limit to a lease's length, which was wrong, and took that back.
- **Test:** `TestDeafLeaderIsReplacedWithinASecond`.
