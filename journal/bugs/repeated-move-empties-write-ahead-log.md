# After a cancel, a second move and a power cut, nodes emptied their write-ahead logs

Found by a model that did not write the code.

- **Showed:** `record/repeated-move-empties-write-ahead-log`. All three nodes deleted acknowledged changes that the members had trimmed.
- **Cause:** A node whose log had a map that took slots away, and one that gave them back, emptied that log to fetch it again. It first waited for its store to reach the visible position, but that is 0 until a leader has been heard.
- **Fix:** Nothing empties the log any more. [A node goes on fetching slots that a map takes away](../node-deletions.md), so there is no gap to fill. If an earlier release left records with such a gap, only those from that map on are fetched again.
- **Cost:** A node that changes groups logs both groups' entries until the change is visible.
- **Tests:** `TestAStartKeepsTheLogThoughItHasAMapThatWasTakenBack`, `TestANodeFollowsItsSlotsPastAMapThatMayBeTakenBack`, `TestAnEarlierReleasesSliceThatLacksKeptSlotsIsFetchedAgain`.
