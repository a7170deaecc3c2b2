# After a power cut, a full node's reserve could not be spent

**Found by** a model that did not write the code (`record/power-cut-loses-reserve`).

**How it showed.** Nodes with nearly full ext4 disks lost power. `group add` then never finished, and nothing was acknowledged.

**Cause.** The reserve's file was not synced. It came back with its blocks and without its one byte, which reads as spent, so it was never freed.

**Fix.** It is synced. A full node that needs the room also empties a file that looks spent.

**Tests.** `TestAReserveOutlastsAPowerCut` and `TestAReserveThatLooksSpentIsFreedAllTheSame`.
