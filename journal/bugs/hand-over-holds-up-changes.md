# A hand-over whose groups had failed held up takedowns in every group

Found by a model that did not write the code.

- **Showed:** In the simulation. If both groups of a hand-over lost their majorities before it was visible, no change showed anywhere. The same happened if two disks of the new owner hung.
- **Cause:** The leader took a hand-over back only to a group with a sound majority, a rule borrowed from `group cancel`. And a node with a hung disk counted as sound, since it had all that was visible.
- **Fix:** A hand-over is taken back if, for 10 s, most of the new owner's nodes have not logged the round's target, and enough groups are up to publish without it. The former owner's state does not matter. Unlike a cancel, this dissolves no group: the shard goes on moving, so every node keeps what it has, and empty nodes can copy from the target. The shard is not handed over again until that map is visible, by when the failed nodes have lost their leases.
- **Cost:** Changes still wait for those 10 s.
- **Tests:** `TestAHandOverHoldsUpNoChangeIfBothItsGroupsLoseTheirMajorities`, `TestAHandOverThatIsTakenBackKeepsTheLastCopy`, `TestAHandOverToNodesWhoseDisksHangHoldsUpNoChange`.
