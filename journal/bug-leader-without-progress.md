# A leader that could make no progress kept the lead

Found by a model that did not write the code.

- **Showed:** `rollback/leader-drops-large-packets` and `rollback/leader-reads-hang`.
- **Cause:** Only slow writes of its own log made a leader give way.
- **Fix:** It hands over when its table has hung for 5 s and another says that its own is sound. It steps down when a sound majority has had none of its entries for 5 s, and then stands back for 30 s, since its longer log would win again.
- **Test:** `TestLeaderThatCannotMakeProgressGivesWay`, `TestLeaderStaysWhileEveryTableHangs`, `TestHungReadOfTheTableIsNoticed`.
