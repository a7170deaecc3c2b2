# Where the read path's time goes, and what is left

These are profiles by `perf`, with the kernel, of builds at or just before 9a1b7090. Each is one run at a fixed rate, on 7 cores of a busy virtual machine (AMD EPYC). Cells are µs a lookup. Sending includes the reader's side of TCP, since all is on loopback. [Performance](../docs/performance.md) has the held rates.

**We found no large saving.** Over two fifths of a cold node or a front is the kernel's, and no function of ours takes over 4% of a cold node.

## `lookup-cold` and `node-cold`

| | `lookup-cold`, 2^26 hashes, 40,000 a second | `node-cold` on one core, 2^20, 24,000 | [Floor](cold-rounds.md#the-roofline) |
|---|---|---|---|
| Scans, records and frames | 11.4 | 9.2 | 6 |
| Submitting 0.72 and 0.78 reads | 5.8 | 5.2 | 4.9 |
| Sending to gateways | 5.6 | 8.2 | 6.5 for these three |
| Sending to apps | 5.3 | 5.4 | |
| Polling, reading and parsing | 4.9 | 6.3 | |
| The queue, Go's scheduler and the rest | 3.8 | 3.9 | |
| The node's own ingestion | 1.8 | 0.8 | |
| **Nodes** | **38.8** | **39.4** | **17.4** |
| Of that, the kernel | 16.9 | 18.0 | |
| Catalog; workers | 3.5; 2.7 | | |
| p99, ms, over 16 and 7 s | 32 | 23 | |

Messages are furthest from the floor, which assumes four lookups in each of a gateway's. At these rates that means waiting up to 12 ms, and [waiting loses the tail](longer-rounds.md). Nodes at their limit take 33 to 35 µs, and two share a core. From that we estimate limits of 22,000 a core for `lookup-cold` on this machine, and 30,000 for `node-cold`. `node-cold` was not run on 4 cores.

The catalog's 0.14 cores are spread over Raft's messages, queries, compactions, sweeps and Go's scheduler. A third of the workers' is fetching and sealing, and a fifth sorting and dropping repeats.

## `lookup-apps`

With 2^22 hashes in 250,000 contexts on 4 cores, at 44,000 a second, which was not held:

| Fronts | | Nodes | |
|---|---|---|---|
| Encrypting and sending | 21.6 | Scans and frames | 8.4 |
| Records and frames | 11.0 | Messages | 3.7 |
| Polling, reading and parsing | 9.5 | Their own ingestion | 2.8 |
| Messages to and from nodes | 6.8 | Go's scheduler | 2.4 |
| The queue and the rest | 5.8 | The rest | 1.8 |
| **All** | **54.7** | | **19.1** |

The catalog and workers took 6.2. The target allows 50 for everything. [A bare front](idle-connections.md#libraries) takes 24.5 on a core of its own, and with the nodes' scans and ingestion that is 42. So the target needs smaller answers: the fronts' kernel time alone is 23.8.

## `lookup-direct`

Cached, with 2^20 hashes on 4 cores at 12,000 a second, the lab reported 179 µs.

| | 48 nodes | Clients, with the lab's check |
|---|---|---|
| Sending | 22.8 | 30.5 |
| Reading, and for clients opening and checking | 24.4 | 33.7 |
| Sleeping and waking | 25.5 | 12.3 |
| Scans and frames | 13.9 | |
| The rest, without ingestion | 16.3 | 18.3 |

The cells include what idle processes use, which the lab subtracts. The kernel takes 92 of them, and [a bare WebSocket](cold-rounds.md#lone-lookups) took 79 in all. The client's allocations were left alone again.

## `overload` and `neighbours`

Neither benchmark was run. The mix at 80,000 a second, which is twice its held rate, had 8% answered in time, or a sixth of that rate. The host took 0.8 of our cores meanwhile. The nodes spent 1.64 cores:

| Scans, records and frames | Sending to apps, refusals too | Submitting | Reading | Sending to gateways | The rest |
|---|---|---|---|---|---|
| 0.46 | 0.37 | 0.23 | 0.19 | 0.07 | 0.32 |

So most of the CPU still goes to answers, which come too late. A cold lookup may wait 20 ms for a core and 20 more for the disk without being late for either. [The floor under a refusal](overload-by-apps.md#the-floor-under-a-refusal) still holds. `neighbours` has no current profile.

## What failed

These changed every 200 ms in one run of `lookup-cold` at 38,000 a second. Together they gained no more than each alone, so the differences are probably noise.

| | Nodes' µs |
|---|---|
| Unchanged | 41.0 |
| A cold lookup's second scan reuses the extents that the first found | 40.1 |
| No prefetch for a request of up to 8 lookups | 39.8 |
| The block cache's prefetch takes no lock | 40.4 |
| Apps' answers are sent together at the end of the pass | 40.4 |
| All four | 40.3 |
| A stream's answers always wait for its other lookups | 40.5 |

**Profile-guided optimization gained nothing.** We built with profiles of every role, and ran both builds in one `lookup-apps` cluster at 30,000 a second: one front and six nodes each, and then swapped. The build also takes 7 more minutes of CPU.

| | With | Without | Swapped: with | Without |
|---|---|---|---|---|
| Front | 59.9 | 59.4 | 58.7 | 57.6 |
| Nodes | 32.8 | 32.7 | 32.5 | 32.0 |

**Huge pages for the program's code** needed no change: this kernel already maps most of it so.

One small change was kept. Dedup now prefetches the directories of files on disk, for which it had spent 0.45 of its 1.27 µs waiting. A later profile had 0.08 of 0.36, but it met another part of the stream, so the gain was not measured by itself.
