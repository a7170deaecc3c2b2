# A spare in a dead group stopped takedowns in every group

Found by a model that did not write the code.

- **Showed:** `record/replacement-blocks-takedowns`. The map that seated the spare never became visible, and every later change waited behind it.
- **Cause:** The planner counted a node that could not write as a copy. A round required a complete node in each group that gained a node, even if the group was logged as unserved.
- **Fix:** The planner counts only sound copies (`session.Table.Copies`). A node can still fail just after that, so a round asks no more of such a group than of any other. That is safe now that [no map makes a node delete a last copy](../node-deletions.md). A hand-over to a group that then fails held up all changes in the same way. The leader takes it back after 10 s.
- **Left:** A hand-over still waited if both its groups lost their majorities. That was [fixed later](hand-over-holds-up-changes.md).
- **Cost:** None.
- **Tests:** `TestASpareInADeadGroupHoldsUpNoOtherGroup`, `TestAHandOverToAGroupThatIsLostIsTakenBack`, `TestANodeThatCannotFollowTheLogIsNoSoundCopy`.
