# While a group was degraded, a damaged segment could not be mended

Found by a model that did not write the code.

- **Showed:** `operator/damaged-log-stays-while-degraded`: `archive verify` kept failing.
- **Cause:** The only cure was a new copy of the table, which then needs the log from where the group became degraded.
- **Fix:** The leader [writes the segment again](../archive-deletions.md#a-segment-after-a-gap) from the members' log. That also mends the history.
- **Cost:** A mended segment takes three reads.
- **Tests:** `TestDamagedSegmentsThatEveryNewCopyNeedsAreWrittenAgain`, `TestAGapIsFilledWhereverTheLastAttemptStopped`, `TestNoGapIsFilledAcrossADetach`.
