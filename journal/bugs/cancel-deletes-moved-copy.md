# A cancel had a move's target delete the only copies

Found by a model that did not write the code.

- **Showed:** `record/cancel-deletes-moved-copy`. A group lost its disks while it was drained. The move then waited for ever, and `group cancel` deleted what had been copied.
- **Cause:** Nodes copied only from a shard's owners, and a cancel never asked whether those still had it.
- **Fix:** Nodes report every slot that they have whole. For a degraded group, the leader names such nodes outside it as sources. `group cancel`, and the drain of a new group, are refused while the target has slots of which their owner has no sound copy. If the owner fails just after that check, the target's nodes [keep the slots](../node-deletions.md) and give them back.
- **Cost:** A few bytes in each report.
- **Tests:** `TestAGroupThatIsLostDuringAMoveIsFilledFromItsTarget`, `TestSlotsAreKeptUntilMostOfTheirOwnersHaveThem`, `TestAMoveWhoseTargetHasTheOnlyCopyIsNotEnded`.
