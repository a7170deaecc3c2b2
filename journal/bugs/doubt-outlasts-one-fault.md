# One fault could keep changing answers in doubt for over a second

Found by a model that did not write the code.

**How it showed.** `TestOneFaultAtATimeLeavesEveryShardAnswered` failed on [about one seed in 40](../six-seeds.md). We logged each phase of the rounds in those seeds, and compared the keys in doubt with those that really changed. Nearly all did change. The doubt just lasted longer than it had to.

| Cause | Fix |
|---|---|
| Followers campaigned after a random 0.5 to 1 s. A first try often failed, since the other follower still believed in the leader, or had the longer log. | They take turns from 0.5 s, 0.15 s apart. One that nearly misses the leader backs the candidate or, with a longer log, campaigns at once. |
| They waited that long even after the leader had restarted and greeted them. | Its new process ends the wait. |
| Nodes searched for a new leader only every 0.3 s. | A new leader tells them. |
| A new leader's first doubt shrinks within moments, but nodes heard that late. If it died first, they passed the larger doubt to the next one, for as long as the round waited. | It tells them at once. |
| With slow commits, each prepare followed the last commit with no break. | The nodes get a rest as long as the last doubt, up to 125 ms. |
| Once one append had to be read from disk, each later one waited for a job of its own. | One job sends all that wait. |
| Nodes that were cut off from only the leader learned nothing until the lead had moved, after 2 s. | Followers pass their reports and questions on. |

The greeting at first looked like the reply of a leader that has yet to commit, so nodes reported to such a one without a pause (`catalog/unready-leader-starts-report-storm`). That reply now names no leader.

A detour is only a slower link. A lease counts from when the node sent its report, and a read index serves only the request with its random ID, so a late copy extends nothing.

**Cost.** Messages between processes have changed. While a leader is slow to reply, it gets each report once more from each follower, and drops the copies. A node that reaches only followers now keeps its lease, and adds a hop to each round.

**What is left.** An election still takes half a second, and on slow disks more. So the test's second is no hard bound.

**Tests.** That test with `-seeds 200`, unchanged; `TestLostLeaderIsReplacedPromptly`; `TestANodeThatReachesOnlyFollowersKeepsAnswering`.
