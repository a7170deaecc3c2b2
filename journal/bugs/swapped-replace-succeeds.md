# `catalog replace` with its arguments swapped changed nothing, and exited with 0

Found by a model that did not write the code. With four members, a mistyped OLD also added a fifth. A NEW that was a member already left one member fewer.

**Cause.** `checkWasMember` guessed from the number of members that the command repeated a replacement that was cut short.

**Fix.** The guess is gone. A change of members is in the history before it takes effect, so the command goes by that. An OLD that is no member must have been removed by an earlier command. If NEW is already a member, the history must have this very command.

**Cost.** A replacement that was cut short under an earlier release is finished with `catalog add` or `catalog remove`, which the error names.

**Tests.** `TestOnlyAnAddressThatWasAMembersCanBeRemoved`, `operator/swapped-replace-succeeds`.
