# Repair without snapshots

## The problem

Four things need a node to get data from another: an empty disk, a position behind the trimmed log, a failed checksum, and a shard that moves. The usual answer is a snapshot and a replay. It fits badly here:

- Copying 5 GB at a pace that spares lookups takes minutes. The source must pin its files that long, on a disk that may be three quarters full, and the catalog must keep the log.
- If the source dies half way, another node's snapshot is at another position, so the copy starts over.
- A shard move or a damaged file needs some slots at one position while the rest of the store keeps moving. That is a second mechanism.

## What we built

Entries form a set that only grows: a key and a generation fix the value, and removal is a fact about the generation, not about the entry. So if a node follows the log for some slots from position M, then *any* reading of those slots from a replica at or past M, joined with what it follows, is complete. Pages may come from different sources at different positions. A source keeps nothing between pages.

Records do change, so they are copied first, also page by page at whatever position each page finds, and the log is replayed from the first page's position. Records are a few hundred MB at most, so only that short copy needs the log to be kept.

## The traps

Each of these was found by reasoning before the code ran.

| Trap | Rule |
|---|---|
| A page from a source that is ahead holds entries of a generation that this node has not heard of, and the store discards them. Meanwhile their twins in the feed are dropped as repeats. | A page waits until the store has reached the position that it was read at. |
| A slice is sifted for repeats, then a page brings its twins, then the slice is stored: two copies. Sifting the page against pending slices instead loses the entry until that slice is published. | Sifting on arrival only saves writes. Sifting again just before the store is what keeps dedup exact. |
| A context is removed and added again between two pages of records. Both generations are copied, with one alias, and replaying the removal deletes the alias of the live one. | Contexts born after the first page are left to the replay. |
| A node that is behind wipes itself and then finds no source. | It gives up its data only after a first page has arrived. |
| A node reports a slot as held, then loses power before its store is flushed. | Copied slots count toward a majority only after a flush. |

## What it costs

Copying goes through the ordinary scan and the ordinary write, entry by entry, where a snapshot would send files. That takes more CPU. In return the two ends need not share a file format, so a rolling upgrade may change it.
