# Lookups stopped 35 s after the leader was lost if a majority of the members ran only with an empty one

Found by a model that did not write the code. [Terms](terms.md) caused it.

- **Showed:** `rollback/empty-member-ends-terms`. One of three members died, and another started with an empty folder. From 35 s on, every lookup was refused. None was wrong.
- **Cause:** Only a member with this cluster's log said that it had no leader, and a term needs a majority that says so. We feared that a restore, which begins by emptying members, would otherwise keep the old nodes answering.
- **Fix:** An empty member says so too, and counts if another of that majority has the log. Every [restore waits](bug-restore-misses-latecomers.md) until all terms are over, and only a leader starts a term again. So it still takes a majority of the old members, left running through a restore, to keep old nodes answering.
- **Tests:** `TestWithoutTheCatalogAnEmptyMemberCountsBesideOneWithTheLog`, and the script.
