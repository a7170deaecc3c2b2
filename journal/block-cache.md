# A node that owns its memory

**Partly superseded:** seeding and admission, by [cold-at-full-size](cold-at-full-size.md); a real node's size, by [real-sizes](real-sizes.md).

At 1f2b03a the page cache decided what a node held. It evicted records, of which an app's lookup needs 33, as readily as entries. Merges and scrubs
pushed hot pages out. The directories were on the heap, where the collector could double them, and no setting bounded any of it.

**Kept: one budget, `--cache-mib`, off the heap. It pays for directories, then for whole files by their reads per byte, then for single buckets by frequency.**

All figures are from a busy virtual machine with a disk that others shared, in single runs unless several are given. Reads are counted, so they are steady; CPU varies by a third.

## Two kinds of caching

A cache of blocks alone would have been one mechanism. These reasons against it were calculated, not built:

- A light file is replaced every minute or so, and would take a read for each half kilobyte to learn again. Held whole, it is kept as it is written, at no read.
- A record is 160 bytes, so a slot and a lock for each would cost more than the record. Held whole, records are verified once and never copied. They are sealed, so they do not compress.
- A store that fits would have paid a further miss in the processor's cache for each lookup.

Files of entries are ranked by their weight, since they must be judged before anyone has read them. Records are ranked by sampled reads, so a node whose askers
hold the records gives that memory to buckets. At first, records waited to be asked for. After a restart with a fifth of lookups from apps, that was 2.3 reads a lookup and a
median of 2.4 s for 20 s. They now count as hot until 500 lookups say otherwise: 0.76 reads and 1 ms.

Blocks live in sets of 16 KiB, each with its own index and a count-min sketch. A simulation had put admission by frequency within two points of an ideal cache, so nothing cleverer was tried.
Sets are placed by a consistent hash, so a flush can borrow memory and cost the cache only that share.

## Seeding

One core, 2 GB of entries with a seventh cached, 20,000 lookups a second for the slots that prefer this replica. Reads a lookup, in each 5 s from the start:

| Blocks come | | | | | | |
|---|---|---|---|---|---|---|
| only with misses | 0.83 | 0.71 | 0.63 | 0.56 | 0.53 | 0.51 |
| **also by reading ahead in the slots that are asked for** | 0.68 | 0.52 | 0.51 | 0.51 | 0.50 | 0.51 |

The first row takes longer with size: about 100 minutes for 124 GB, and it starts again wherever a merge has passed. An ideal cache would give 0.46.
The first version learnt of the slots from one scan in 16, which took a node of the lab over 30,000 lookups. It now counts every miss.

## What a cache covers

The same store after a removal (1.8 GB), with no records read, after 30 s at 10,000 a second:

| Cached | Asked for | Hot keys | Reads a lookup |
|---|---|---|---|
| 266 MiB | all slots | Zipf | 0.73 |
| 266 MiB | the preferred third | Zipf | 0.47 |
| 266 MiB | the preferred third | even | 0.51 |
| 54 MiB | the preferred third | Zipf | 0.79 |

So preferring a replica does triple what the cache covers: 15% of the data gives 27% of hits without it and 53% with it, of which the hottest keys are about 15 points.

With 10 million contexts and every lookup reading its records, one store took 34 µs a lookup with all of them in memory. With a seventh it took 30 reads and 550 µs,
in two rounds. No cache helps there, since any record is as likely as another. No cluster was run at that size.

On three nodes that all hold everything, `lookup-cold` gets 0.75, **which misses the target of 0.7.** At 2^24 hashes a node's 139 MiB went to records (30), light files (35) and directories (8),
which left blocks a fifth of the preferred third. And apps ask any node, so two thirds of their lookups are for slots that it does not prefer.
Merging light files down to a 64th would give about 0.70, for a tenth of the two cores by calculation, and save a hundredth. So a store does that only where its inflow makes it cheap.

## Cached rates

`go test ./internal/node/scan -bench Answers -keys 8388608 -contexts 1048576`, µs, the range of three:

| | Page cache | Own memory | Also a heap in huge pages, as a front has | **Also a radix node's children in one array** |
|---|---|---|---|---|
| A node names the records | 2.5 to 2.6 | 2.2 to 2.4 | 2.2 to 2.5 | 2.0 to 2.1 |
| A node sends them | 11.5 to 13.5 | 10.7 to 13.9 | 11.7 to 12.1 | 8.5 to 9.3 |
| A front joins for a gateway | 3.3 to 3.5 | 3.7 to 4.1 | 3.0 to 3.7 | 2.8 to 3.4 |
| A front joins for an app | 9.1 to 9.5 | 10.3 to 10.8 | 9.2 to 10.2 | 7.4 to 8.9 |

An app's join touches about 130 cold lines, which at ten misses at a time is 1.7 µs. Finding and touching the records takes about 4, and decoding and encoding the rest.

## A real node's size

`BenchmarkTraffic` on two cores: a seventh cached, a million contexts, 20,000 lookups a second of which a fifth read their records, and 8,000 new entries a second.
Part of the contexts was removed first, so that every file had to be merged. Every answer was checked for its key.

| | 2 GB | 17.4 GB |
|---|---|---|
| Opening | 0.3 to 0.4 s | 1.2 to 1.7 s, with 2,000 files |
| Reads a lookup | 0.68, since records take half of the cache | 0.49 to 0.56 |
| CPU a lookup, with the generator and merges | 29 to 36 µs | 21 at rest, 33 to 42 in the sweep |
| p99, in most periods of 10 or 20 s | 5 to 8 ms | 2 to 12 ms |
| The same, in the worst | 594 ms | 439 ms |
| Memory past `--cache-mib` | 60 to 90 MiB | 100 to 160 MiB |

The large sweep took three runs, with a fix between each. Four of their first 20 periods had a p99 over 100 ms, and so did one of six in a run without merges. In the small store's bad period the disk's own mean delay rose sevenfold.
The large store's fell at a start or near a flush, and two more minutes with flushes and a probe of the disk beside them showed none. **Their cause is not established.**

## What the large run found

- **A removal went unnoticed.** A file's dead share is sampled at a stride that is a power of two. Where every key has two entries, that sees only the older. Samples are now scattered. Older files keep theirs until they are merged.
- **Merges looked up each entry's locator,** a miss in the processor's cache with a million contexts. They now ask the table of bits. The sweep went from about 160 MiB reclaimed in 20 s to 240.
- **Reclaiming got a ninth of the time,** like any tidying. After a large removal it now gets half unless lookups suffer. `remove` had 83% of the space back after 20 s, at 2^22 hashes.

## What it costs ingestion

`bench ingest --quick --hashes 8388608`, while other work shared the cores and the disk. The nodes took 3.1 and 3.2 CPU seconds a million hashes, and those of 1f2b03a 2.8 in a run between.
The other roles were 10 to 25% dearer too, so this shows no difference. But merges now wait for each transfer, and 12 s after the load they had not ended: 32 and 34 bytes an entry, against 29.2.
Writes were then 256 KiB, and are now 1 MiB. `size`, at half as many hashes, then gave 28.9.

## Other wrong guesses

- Memory that is mapped is not yet there. Lookups touched the new block cache's huge pages first, and had a p99 of 1.4 s for a few seconds. It now grows 4 MiB at a time, touched beforehand.
- One merge could take the heavy file of some slots and only the light ones of the next. The result was too large to hold, and cost those slots a second read: 1.24 a lookup in a test. A merge now ends there.
- A mapping can be refused near a container's limit, and that crashed a node. The cache now just does not grow.
- Blocks were offered to the cache as their reads finished, in an order that the simulation cannot replay. They are offered at the retry.
