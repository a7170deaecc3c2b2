# The CPU of a cold lookup

## The problem

A lookup of `lookup-cold` took about 60 µs of all the servers' CPU, and [the floor](cold-rounds.md#the-roofline) had been put at 22. We measured where that goes, and took the parts in turn.

**Kept: the cache holds the smallest buckets, which saves a seventh of the reads, and six smaller changes. Together they take 4 to 6% off a node's CPU at a fixed batch size.** Apps began to hold the providers' records at the same time, and the closing table has that gain too. **A node still takes three times this machine's floor,** and the excess is spread over every part.

Everything here is from four cores of a busy virtual machine, a Xeon of 2.1 GHz: two for the servers, and two for the readers. Each figure is one run unless several are given. The held rates of `lookup-cold`, `node-cold` and `lookup-apps` were not searched for, and nothing was run on 16 cores.

## Where the time goes

`perf record -g` sampled the servers' cores for 8 s of a run at a fixed rate, and each sample went to a part by its call stack. Cells are µs a lookup. The start is d7baff1d and the end is fa06ea4c with a later fix to the cache. The closing runs have 2^24 hashes in 262,144 contexts, since the standard size no longer fitted on the disk, so the start was run again at that size.

| Thousands a second | Standard size, start: 30 | 52 | Quarter size, start: 30 | End: 30 | Start: 60 | End: 60 | Floor |
|---|---|---|---|---|---|---|---|
| Sockets | 8.4 | 5.2 | 8.6 | 8.3 | 3.7 | 4.8 | 1.5 |
| TLS and WebSocket | 4.3 | 2.4 | 4.4 | 3.9 | 2.0 | 2.4 | 0.8 |
| First scan | 3.5 | 2.3 | 2.6 | 2.7 | 2.2 | 2.4 | 1.1 for both |
| Second scan, after a read | 4.5 | 2.9 | 3.9 | 3.1 | 3.5 | 3.0 | |
| Records and frames | 6.6 | 4.1 | 6.1 | 3.3 | 5.3 | 2.5 | 0.9 |
| Disk reads | 5.1 | 3.1 | 4.8 | 4.2 | 4.2 | 3.2 | 2.5 |
| Parsing, the queue and the router | 7.5 | 4.3 | 7.1 | 6.2 | 4.3 | 3.7 | 0.5 |
| Go's scheduler | 1.3 | 0.6 | 1.2 | 1.1 | 0.5 | 0.5 | |
| Garbage collection | 0.2 | 0.1 | 0.1 | 0.1 | 0 | 0 | |
| **Nodes, for lookups** | **41.3** | **25.0** | **38.6** | **32.9** | **25.6** | **22.5** | **7.3** |
| Nodes' ingestion | 2.9 | 4.3 | 1.4 | 1.8 | 0.8 | 0.9 | |
| Catalog | 8.0 | 1.9 | 4.3 | 5.1 | 2.4 | 2.4 | |
| Workers | 5.8 | 1.7 | 5.8 | 10.4 | 3.3 | 3.1 | |
| **All** | **58.0** | **33.0** | **50.1** | **50.2** | **32.2** | **28.9** | |
| Reads a lookup | 0.71 | 0.70 | 0.71 | 0.60 | 0.81 | 0.66 | |
| p99, ms | 32 | 23 | 13 | 12 | 279 | 35 | |
| Held | Yes | No: 31% of the hashes were acknowledged | Yes | Yes | No | Yes | |

No answer was wrong. Ingestion comes in bursts, so 8 s of it vary twofold. At 60,000 the start was behind, which makes its batches larger and its sockets cheaper. An earlier run at that size, of builds close to the start, held 69,000, so that pair of runs alone proves no gain.

**The 60 µs is the cost at half the limit.** A node with time to spare spends it on smaller batches. So what decides the held rate is the cost near the limit, which was about 25 µs in the nodes.

### The floor

| Measured in a bare program | µs | For a lookup of the mix |
|---|---|---|
| Poll, read and send: 7.5 kB on one of 4,000 connections; 3.3 kB on one of 32 | 4.5; 2.9 | 1.5, with a fifth from apps and four lookups in a gateway's request |
| AES-GCM of 150, 3,300 and 7,500 bytes | 0.2, 1.0, 2.5 | 0.8 |
| Copying and verifying a random kilobyte | 0.33 | 1.1 for a scan, with three misses in turn and 32 that overlap |
| A miss in the processor's cache; each of many that overlap | 0.14; 0.01 | 0.9 for records and frames, by an estimate of the lines that they touch |
| An AIO read of 1.5 kB, in fours, sixteens and 64s | 8.1, 3.5, 2.4 | 2.5, at 0.7 reads in sixteens |

The queue's 0.5 is a guess. The bare sockets wake nobody, while a real send on loopback also wakes its reader.

### Single lookups

A throwaway build stamped one lookup in eight, in the client and in the node. Cells are the mean ms of the middle tenth, and of the slowest 1%. They leave out the client's own wait to start.

| | All | Waiting for room | Before a hedge | In the socket | In the queue | For the disk's queue | On disk | Computing | Gathering, sending | The way back |
|---|---|---|---|---|---|---|---|---|---|---|
| **Start, standard size, 36,000 a second** | | | | | | | | | | |
| Gateways, typical | 3.6 | 0.9 | 0 | 0.7 | 0.3 | 0.05 | 0.8 | 0.01 | 0.5 | 0.2 |
| Slowest | 41 | 16.4 | 3.3 | 5.2 | 3.5 | 0.8 | 6.5 | 0.01 | 4.6 | 0.6 |
| Apps, typical | 1.7 | | | 0.4 | 0.4 | 0.06 | 0.9 | 0.02 | 0.03 | |
| Slowest | 29 | | | 10.0 | 5.2 | 1.9 | 11.5 | 0.05 | 0.07 | |
| **End, quarter size, 60,000, not held** | | | | | | | | | | |
| Gateways, typical | 8.9 | 3.3 | 0 | 1.0 | 0.6 | 0.09 | 1.3 | 0.01 | 1.2 | 1.4 |
| Slowest | 73 | 27.4 | 5.6 | 1.9 | 7.1 | 0.2 | 1.9 | 0.01 | 2.0 | 26.4 |
| Apps, typical | 2.6 | | | 0.6 | 0.6 | 0.1 | 1.3 | 0.01 | 0.02 | |
| Slowest | 30 | | | 5.9 | 13.3 | 2.0 | 8.3 | 0.02 | 0.1 | |

"On disk" lasts until the node's next round collects the read. **No lookup is slow because it has more work.** In the first run, 83% of the slowest gateways' lookups fell in 5 of 110 tenths of a second, and every phase at the node stretched together. We infer that the node was off its core, as [before](cold-rounds.md#what-the-tail-is-now). A gateway with room for one request then waits twice: for the late reply, and for its own. In the second run the way back was as long, which points to the readers' two cores.

## What each change gained

Runs in turn differ by a third here, and so do two nodes of one run, because routers move load to the quicker. So a small program gave three nodes the same open-loop mix of uniform keys, with no routing or ingestion: every 5 ms, six requests of six lookups and nine apps. All three shared one core, and ran different builds. Two equal builds then agree within about 0.6 µs of 26.

| Change | Commit | By itself |
|---|---|---|
| The cache decides at a miss whether it wants the block, so most second scans leave it alone. A first scan that will miss looks at no other file. A round's second scans are prefetched together. | 860b3fab | Nothing that we could tell: 0.6 µs more in one run of the lab, and 0.5 less in another |
| A scan gives an app's entries their records, so locators are looked up once. An app's read takes the router's lock twice and not four times, and a request takes no lock for the map or the estimate. | 985825ab | With the row above, 0.9 and 2.0 µs in two runs |
| A gateway's entries are written in 50 instructions each, and not 125. | 91f45bfb | That function fell from about 0.6 µs to 0.45. |
| The next lookup's wait for the disk is prefetched, and a pass counts its answers together. | 181a180b | With the row above, 1.7 µs |
| Frames are built in one buffer that stays cached. | 7d46f55c | 0.7 µs, at the edge of the noise |
| **The cache holds the smallest buckets.** | fa06ea4c | 0.667 reads a lookup fell to 0.574, in the lab without ingestion |

The rows add up to more than all of them gave together, against f06cef57, with the nodes' builds swapped in a second run. The later build also has what else changed meanwhile:

| Workload | Before, µs | After | Reads before | After |
|---|---|---|---|---|
| The mix | 25.5, 25.7; 28.0 | 24.5; 26.0, 26.3 | 0.76 | 0.66 |
| Eight hot keys | 18.6, 19.1; 18.9 | 19.1; 18.3, 18.6 | 0 | 0 |
| Buckets of 128 keys | 86.9, 90.7; 89.5 | 87.2; 87.3, 86.6 | 0.88 | 0.87 |
| Format `ipni` | 34.3, 35.1; 35.8 | 34.7; 34.7, 35.5 | 0.79 | 0.74 |
| Mostly small contexts, with records of real sizes | 41.4, 41.9; 34.4 | 40.6; 31.3, 32.3 | 1.5, 1.3; 0.90 | 1.1; 0.84 |

### The smallest buckets

A read costs about the same whatever its size, and buckets vary widely, since a few keys have many entries and small contexts carry their records. Most lookups are spread evenly. So a block's worth is now its count of uses, plus three, over its size. Seeding reads three times what it has room for, and keeps the smallest.

| Seeding reads | Reads a lookup at each of three nodes |
|---|---|
| What fits, and worth is the count alone | 0.696, 0.630, 0.676 |
| **Three times as much** | 0.553, 0.542, 0.627 |
| Six times | 0.556, 0.565, 0.593 |

**The cache takes longer to fill.** Six seconds after a restart, the mix cost 28.8 µs against 26.7 in one run and 24.6 against 25.9 in another. Buckets of 128 keys, which were not seeded at all before, cost 105 against 89. By `perf` that was the seeding, and it had ended after 13 s. At a real node's size it was not measured.

Counts now go up to 63, or the hottest large bucket would lose to any small one. At first the short end of a long piece could get in by itself, where it is of no use. It now counts as a whole block.

### A wrong answer

985825ab took any match with a record for one that the scan had given it. But a read that waits for the disk starts again and reuses its memory, so records from its first try were skipped and then overwritten. A large lookup whose records were not resident could thus get another context's bytes. The simulation found it within half an hour, and it was in no release. We had run the store's and the scanner's tests, and not the simulation. A match now says that its record was lent.

## What failed

| Tried | Result |
|---|---|
| Prefetching a connection's TLS ciphers (85651874) | 27.8 µs against 27.4. The waits only moved. |
| Sending apps' answers at the end of the pass, to keep the code cached | 27.4 against 27.4, as [before](read-path-rooflines.md#what-failed). It is one condition in `output.add`. |
| Prefetching into the second-level cache only | No quicker in a bare program, so it was not built. |

**Wrong guesses.** We expected prefetching to halve the scans, and it took a few percent off. We then blamed cold code, but batches of 100 lookups left a gateway's scan and bucket at 5 µs, where a benchmark that does nothing else takes 1.9. Listing the hottest single instructions helped more. Most were a lock, or a wide load of a struct, waiting for earlier stores to pooled memory that had left the cache.

## What stands in the way

- **The kernel takes 7.7 of the 22.5 µs.** Its disk reads cost 1.2 times the bare program's. Its sockets cost three times as much, and the hottest place there is the end of a lock, where we think that a send wakes its reader. Only fewer messages help, and [waiting for them loses the tail](longer-rounds.md).
- **The rest is flat.** After these changes the hottest instruction is the prefetch itself, at 0.6 µs, and no other takes over 0.2.
- **TLS is Go's,** with AES-GCM at 3 GB/s. Wider instructions could save under 0.5 µs, and would need a record layer of our own.
- **An app's read still passes through the router,** so that it is hedged if the disk stalls. Its lock, the counts of open lookups and the histograms are still shared by all cores.
- **Ingestion takes 6 to 17 µs,** nearly all in the catalog and the workers: compactions, sweeps, and SHA-256 for each hash. The nodes' share is merges and the search for duplicates. None of it was changed.
- **Half of a cached bucket's entries repeat a key.** Storing each key once would hold about a sixth more, by calculation, for 0.04 reads.
