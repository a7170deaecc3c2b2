# Four more commands reported a success that they had not had

Found by a model that did not write the code.

**How it showed.** `provider unlist` and `catalog remove` of a mistyped name exited with 0, and `catalog replace` of one added a fourth member. So did `credentials retire` beside a hung spare, and each of three restores that ran at once, although only one folder worked.

**Cause.** The first three skip whatever is already so, in order that they can be repeated. The leader forgot a silent spare within seconds. A restore took the archive over from another as from an old catalog, and never looked again.

**Fix.** A name must be known: to the ledger, as a member, or from the history. A replacement that leaves an odd number of members is still finished. A leader remembers a silent spare for an hour, so `retire` needs `--force` for that long after one was killed for good. A restore fails if another takes over before it ends. With `--nodes-stopped` it ends at once, so a later one looks like a rerun, and the earlier folder is fenced when it starts.

**Tests.** `TestOnlyAnAddressThatWasAMembersCanBeRemoved`, `TestARollCallMissesASpareThatFellSilent`, `TestAMistypedUnlistAndAllButOneOfSeveralRestoresFail`, `operator/success-without-effect`.
