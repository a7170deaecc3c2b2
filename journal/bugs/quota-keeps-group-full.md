# A group that was full by a disk quota could not be replaced

**Found by** a model that did not write the code.

**How it showed.** With disks that say EDQUOT when full, `group replace` never took effect (`store/quota-keeps-group-full`).

**Cause.** Nodes knew only ENOSPC as a full disk, so they never spent their reserve. Members knew both.

**Fix.** Every role asks `diskio.NoRoom`.

**Test.** `TestAFullNodeSpendsItsReserveOnlyToReachANewMap`, with both errors.
