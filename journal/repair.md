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
| A slice is sifted for repeats, then a page brings its twins, then the slice is stored: two copies. Sifting the page against pending slices instead loses the entry until that slice is published. | At first, everything was sifted again just before the store. Now pages are not sifted at all: such twins never show, and the next merge drops them. |
| A context is removed and added again between two pages of records. Both generations are copied, with one alias, and replaying the removal deletes the alias of the live one. | Contexts born after the first page are left to the replay. |
| A node that is behind wipes itself and then finds no source. | It gives up its data only after a first page has arrived. |
| A node reports a slot as held, then loses power before its store is flushed. | Copied slots count toward a majority only after a flush. |

## Speed

The first version (last in 2b0c5ed) sent one page at a time under a cap of 32 MiB/s, and passed it through the ordinary scan and the
ordinary write. A page was regrouped by generation, each entry was probed for a twin, and the rows were sorted back into the order that
they had been read in, flushed together with the log's entries, and merged. It never reached its cap.

`bench catch-up`, 50 million hashes (2.8 GB a node), 80,000 hashes a second coming in. Single runs, in memory unless said otherwise.

| Machine, lookups a second | Version | MiB/s | p99, worst second |
|---|---|---|---|
| 4 shared cores, 62,000 | One page at a time | 16 | refusals; the rate was not held |
| | Pages become files, four in flight, paced by lookups (37cd236) | 121 | 37 ms |
| | Clients pass over the copying node (9635a6f) | 190 | 113 ms in one second, otherwise 31 |
| 4 shared cores, 1,000 | The same | 415 | 9 ms |
| One core for each node, 20,000 | The same | 180 | refusals; the rate was not held |
| | Background work waits for the network's poller (8806660) | 257 | 12 ms |
| 6 quiet cores and a disk, 189,000 | c94ed04 | 248 | 24 ms |
| 4 shared cores, 62,000 | 96f7d8e | 169 | 35 ms |
| One core for each node, 20,000 | 96f7d8e | 197 | 12 ms |

All of it is on loopback. A real network will be the limit on small machines.

**Files, not entries.** A haul of about 8 MiB is written as one file and joins the store with the next flush. Sending the source's own files
would save one decoding, but they hold dead and superseded entries, overlap, and would need the source to keep state. A page uses the files'
block encoding under a version of its own. The price is twins: what the log brings during the copy is stored twice until a merge.

**Pace by what lookups suffer.** A share of the processor would ignore the disk and the network. Each end instead doubles the gap between pages
while over 1% of its lookups take more than 5 ms. The slowest pace is the old cap, so that an overloaded group still gets its third copy back.
The threshold was not tuned, and no other rule was built.

**The copying node was the load.** With its first slots it got a lease, so clients sent it a third of all lookups, and it forwarded them.
The source's profile showed it: replies to peers cost more than reading pages. It now says that it is behind until it has seven eighths.

**`runtime.Gosched` does not yield to the network.** The merge loop called it so that "lookups go first, also on one core". But Go polls the network
only when no goroutine can run, or from its monitor every 10 ms, and a goroutine that yields can run. No benchmark saw it, since each node had several
processors. With one, the work now waits for a byte through a pipe, which only the poller delivers. That commit also shortened
[the store's writes](failover.md), so the row above credits both.
