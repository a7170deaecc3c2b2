# A restore took back acknowledgements that a group's return had released

Found by a model that did not write the code.

**How it showed.** If the catalog was lost within a second of a whole group's return, the restored one showed the advertisements that had waited for it as in progress again.

**Cause.** The record that says that the group is served changes no answer, so it reaches the archive up to a second late.

**Fix.** A restore lets no unserved group hold back what it has restored, as was already so for a group that is lost later. All of that is archived, and the group gives errors until it has it. So an advertisement may be acknowledged sooner than the old catalog would have.

**Tests.** `TestARestoreAcknowledgesWhatAGroupsReturnMayHave`.
