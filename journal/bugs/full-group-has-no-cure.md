# A group with full disks could not log the very orders that would relieve it

Found by a model that did not write the code.

**How it showed.** With a group's disks full, `group replace` and `group add` were accepted and never took effect (`record/full-group-cannot-be-replaced`). A drain onto a group that lacked the room filled its disks, stopped all acknowledgements, and could not be cancelled (`record/drain-fills-disks-cancel-stuck`).

**Cause.** Each cure is a shard map, which is published only once the group has logged it and all before it. Nothing kept room for that, and copies took the last byte.

**Fix.** A node whose disk is filling sets aside an eighth of it, up to 256 MiB. It gives that up when its disk is full and a new map waits. It then follows the log only as far as such maps, until it can make the reserve again. A node that still cannot log hands back its lease, if the round can end without it. Shards that move in leave as much again free, so ingestion goes on while such a move stalls.

With that alone, `group add` still failed on a disk of 48 MiB: the write-ahead log had taken it all before the first flush. So a node flushes once it holds half the reserve's size.

On so small a disk it still failed in some runs, until [steps were cut to fit](step-outgrows-small-reserve.md).

A limit on free space would have been simpler. But other files can take that space, and so can a flush or a merge.

**Tests.** `TestAFullNodeSpendsItsReserveOnlyToReachANewMap`, `TestASmallDiskIsFlushedWhileItsReserveCouldTakeThat`, `TestANodeThatCannotLogDoesNotHoldUpItsPeersReplacement`, `TestShardsThatMoveInLeaveRoomForTheLog`.
