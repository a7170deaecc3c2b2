# A restore took back acknowledgements that a group's return had released

Found by a model that did not write the code.

**How it showed.** If the catalog was lost within a second of a whole group's return, the restored one showed the advertisements that had waited for it as in progress again.

**Cause.** The record that says that the group is served changes no answer, so it reached the archive up to a second late, or not at all while the store was away.

**What failed.** A restore let no unserved group hold back what it had restored. But if that group is still down, this acknowledges entries that none of its nodes has had, which `TestADegradedGroupsLogIsInABackup` rightly caught. So it was undone.

**Fix.** With an archive, a return takes two records. The first says that the group serves, so rounds need it again, but it still holds the acknowledgements. The second releases them once the archive has the first. A restore releases what only such a first record holds.

**Cost.** Those acknowledgements wait for one write to the archive, and for as long as that is away. The record has one more field.

**Tests.** `TestWhatWaitedForAGroupIsAcknowledgedOnceItsReturnIsArchived`, `TestARestoreAcknowledgesWhatWaitedForAGroupOnlyIfThatHadComeBack`, `operator/restore-forgets-returned-group`.
