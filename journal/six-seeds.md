# Six seeds in which no node of a group answered for a second

At 949f21bb, `go test ./internal/sim -run TestOneFaultAtATimeLeavesEveryShardAnswered -seeds 200` failed on seeds 34, 48, 61, 110, 114 and 147. The test wants each group to answer some lookup at once, in every second. A model traced them by asking every node of the group for every key at the moment of failure.

| Seeds | The last fault |
|---|---|
| 34, 61, 114 | A member's disk was slow. |
| 48 | A member's disk was full. |
| 110, 147 | The leader was cut off. |

In all six, the group's three nodes were ready and held a lease. Each fault had caught a round between its prepare and the nodes' storing it, and that round put every key of the group in doubt: the simulation has only 24 keys. So each lookup was in doubt, and had to ask the leader. The test does not count such answers. No answer was wrong.

We took that to be within the promises, by which an answer that is changing waits for the catalog. Later commits shift the seeds: at one of them, 27, 94 and 159 failed in the same state. [Most of that wait proved needless](bugs/doubt-outlasts-one-fault.md).
