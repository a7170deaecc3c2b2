# A leader that one needed node could not reach kept the lead

**Found by** a model that did not write the code (`catalog/leader-cut-from-one-node`).

**How it showed.** With one node down and another cut from the leader, nothing was acknowledged.

**Cause.** A follower claimed the lead only for a majority of a group.

**Fix.** It claims when the group's lease holders in the log are no majority without the nodes that report to it, and are one with them.

**Tests.** `TestALeaderThatOneNeededNodeCannotReachIsReplaced` in `sim`.
