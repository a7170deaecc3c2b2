# One node that could not write kept a move from ending

Found by a model that did not write the code.

- **Showed:** `record/sick-node-stalls-move`. With that node dead instead, the move ended in seconds.
- **Cause:** A hand-over waited for every node that still reported, and only silence led to a replacement.
- **Fix:** Nodes report whether their writes fail, and the leader notices one that is behind and gets no further. `session.Table.Working` treats both as dead, for hand-overs, replacements, `group mend` and degraded groups alike. A node whose writes fail for `--replace-after` is replaced. One that only lacks room is not, since a spare of the same size would fill up too. `--wait` names either kind.
- **Cost:** A shard may be handed over with two copies, as it is when a node is dead.
- **Tests:** `TestANodeThatCannotWriteHoldsUpNoMoveAndIsReplaced`, `TestANodeThatCannotFollowTheLogIsNoSoundCopy`.
