# A thawed follower made a dead node look alive

Suspected by a model that did not write the code, and shown by a test.

**How it showed.** A follower was paused, a node reported to it and died, and the follower resumed. The leader then counted the node as up for 2 s, with the data that it once had, and started its `--replace-after` again.

**Cause.** The follower passed on the reports that had waited in its sockets. The leader had dropped that session long before, and so took them for new.

**Fix.** After a gap of 1 s between its ticks, a follower passes nothing on for 1 s.

**Cost.** A node that reaches the leader only through that follower waits 1 s longer for its lease. A report that the network itself holds back can still come late. That is as if the node had failed just after it, which the leader must allow for anyway.

**Test.** `TestAThawedFollowerPassesOnNoReportOfADeadNode`.
