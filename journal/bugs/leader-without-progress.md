# A leader that could make no progress kept the lead

Found by a model that did not write the code.

- **Showed:** `rollback/leader-drops-large-packets` and `rollback/leader-reads-hang`.
- **Cause:** Only slow writes of its own log made a leader give way.
- **Fix:** It hands over when its table has hung for 5 s and another says that its own is sound. Members send each other 10 kB a second. A leader steps down when that has failed for 5 s between it and a sound majority, though not among those. It then stands back for 30 s, since its longer log would win again. Watching only for uncommitted entries missed a link that drops both ways, where no step reaches the leader.
- **Test:** `TestLeaderThatCannotMakeProgressGivesWay`, `TestLeaderThatLargeMessagesDoNotReachGivesWay`, `TestLeaderStaysWhileNoMemberDoesBetter`, `TestHungReadOfTheTableIsNoticed`.
