# After `group add` on disks that mostly held other files, the old group served nothing

Found by a model that did not write the code.

- **Showed:** `catalog/add-on-disks-of-other-files`. The move ended, and each old node had 54 MiB free. A minute later none was ready, and nothing was acknowledged.
- **Cause:** A node that had spent its reserve took no changes until twice that was free, here 64 MiB. The move had freed less, since little of the disk was the node's. Rounds then went on without the group.
- **Fix:** The extra room is for merges that free more. Once no shard is leaving and there is no such merge, the reserve and an eighth are enough.
- **Left:** If other files take the last four reserves' worth of a disk within a second, the node has made no reserve, and cannot log the move (`FREE=0`). Its lookups go on, and status says to free space. Always keeping a reserve would cure that, but costs 256 MiB for every node, also in clusters on one small disk.
- **Cost:** None.
- **Test:** `TestASpentReserveIsMadeAgainOnceMergesCanFreeNoMore`.
