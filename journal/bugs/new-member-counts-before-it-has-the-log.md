# One death stopped the catalog while a new member was catching up

Found by a model that did not write the code.

**How it showed.** The leader died during `catalog replace`, while the new member was taking a long log. Nothing was acknowledged for 17 s, and lookups failed.

**Cause.** The empty member counted toward majorities from the start, and the working one was removed at once. Only two of three could write.

**Fix.** The new member first takes the log as a Raft learner. The list changes only once it has caught up, and the old member goes only once the new one votes. The command waits for that, however long it takes.

The log does not record learners, so its format is unchanged, and a command that is given up leaves nothing to undo. Three rules make that safe:

- A learner takes entries only from the leader and term that invited it, and never votes.
- Its disk says that it is a learner. Otherwise it would take its `--catalog` list for the members after a restart, and vote by that.
- It votes at once only if that leader adds it. Otherwise it checks with the other members, as after a restart. Our first form always did, which cost the majority for 5 s beside a dead member (`catalog/learner-is-listed-before-it-can-vote`).

The change is refused if the learner does not reach a working member that stays, or gets no further for 30 s.

The command also waits, for up to 2 s, until the open panel lists the new members. Before, stopping the old member and losing the leader just after it returned could leave too few to renew the outlast period.

**Cost.** The command lasts as long as the copy, and must be run again if it is interrupted.

**Tests.** `TestLeaderMayDieWhileANewMemberCatchesUp`, `TestLearnerThatRestartsIsNoMember`, `TestLookupsOutlastALeaderThatIsLostAsAChangeOfMembersReturns`, `catalog/replace-needs-the-old-member MODE=leader`.
