# Cold lookups in rounds

## The problem

At f9691e9 one goroutine finished every cold lookup, each read woke it, and most reads had a system call of their own. A lookup left 1.6 kB for the collector. On two cores, three nodes took 46 µs a lookup at the 33,500 a second that they held, and the catalog and workers 10.

**Kept: a busy goroutine collects its own reads, a pass submits all its reads at once, usual lookups reuse their memory, askers space a hot key's requests and leave a slow node sooner, and a node's heap has huge pages.** The loops themselves came with [idle connections](idle-connections.md). **The target of 1.5 times the held rate was missed on the busy machine that we had:** [performance](../docs/performance.md) has the runs.

## How we measured

Everything here is from 8 cores of a virtual machine (AMD EPYC) whose other 24 and whose one disk were busy, at load averages of 30 to 2,000. The index had 2^23 or 2^24 hashes in 250,000 contexts. The machine's speed changed by 1.4 times within seconds: a dependent read within 4 MB took 150 ns, and a moment later 15. So runs in turn could show nothing under a fifth, and a throwaway build switched variants inside one run:

- **For CPU,** every 150 ms for 8 to 10 s, at a fixed rate. Two equal variants differed by 1.1 µs in 44.
- **For the tail,** every second for 36 to 84 s. Cells are the median of the seconds' p90 or p99. Two results that looked clear in one such run vanished in the next, so trust only what repeated.

## The roofline

| | Measured in a bare program | For a lookup of the mix |
|---|---|---|
| A read of 1.5 kB by AIO | 10.7 µs in fours, 8.8 in sixteens, 6.5 in 64s | 4.9 µs, at 0.75 reads |
| An app's request and answer of 7.5 kB, by epoll and TLS | 18 µs | 3.6 |
| A gateway's request and reply | 14 µs | 2.9, at four lookups in each |
| The scan, and an app's records | Estimated at one cache miss for each structure | 6 |

That is 17.4 µs. Ingestion takes 0.4 of the two cores, which leaves about **46,000 a second per core** with no idle time at all. The disk gave 83,000 reads a second, or 55,000 lookups per core.

| `perf`, µs of the nodes' CPU a lookup | Before, at 32,000 a second | After, at 48,000, without huge pages |
|---|---|---|
| Sending to gateways | 7.8 | 3.0 |
| Sending to apps | 4.5 | 4.2 |
| Submitting reads | 8.5 | 4.7 |
| Scans | 6.3 | 4.7 |
| Records and encoding | 3.9 | 3.6 |
| Reading and decrypting requests | 4.6 | 1.7 |
| The node's own ingestion | 1.3 | 1.8 |
| Parsing, the queue, Go's scheduler and the rest | 12.7 | 7.3 |
| **All** | **49.6** | **31.0** |

Much of that fall is only the higher rate, at which lookups share more, and the second column had every request spaced. At 27,000 a second, single runs took 51 µs against 55. Nodes with time to spare spend it on smaller batches, so the cores are 85% busy at any rate from there on. We are at 1.8 times the floor. No function of ours takes over 0.7 µs.

## What was kept

| Change | By itself |
|---|---|
| Each busy loop or worker polls an AIO context of its own | On one core, no gain that we could tell from the rounds'. It is for several. |
| A pass queues and submits all its reads together, and a read that finds the device full waits for the next round | **A backlog had made lookups dearer.** Each lookup then had its own view and so its own `io_submit`, and each `EAGAIN` took a thread. In a backlog, kicking the device fell from 1.6 µs a lookup to 0.2, and the threads' 1.6 left the profile. |
| 256 reads under way for each core, and not in all | A slot is held until the next round. Four cores on a memory disk, with 64 streams of 16 lookups, answered 53,000 to 90,000 a second before and 221,000 after, in one run. One core answered 77,000. f9691e9, in one run each, gave 118,000 on one core and 32,000 on four. |
| Exchanges, calls and requests are reused | The whole node allocates 200 to 500 bytes a lookup with no ingestion. With the stream it is 400 to 800, against 1,600 to 2,100. What is hedged, large or failed is left to the collector, so those paths need not say when they are done. |
| Huge pages for a node's heap | Side by side, 36.6 µs against 37.8, and swapped 34.4 against 39.4: 8%. [An earlier try](cold-at-full-size.md) had not swapped them. |
| No extra 10 ms before leaving a replica for a busy one | p99 102 ms against 139, and 49 against 68. [That margin](cold-at-full-size.md) had helped while a moved lookup's read was dear. Factors of 1.25 and 1 in place of 2 gave little more: 46 and 44 against 49. |
| A hot key's requests 6 ms apart, to a target that grants room 1 | Its three replicas among 48, with 50 askers, took 0.39 cores against 0.57, with the same p99 at 60,000 a second. That was measured with all requests spaced, and not again since. |
| Askers connect to a new group while it copies | Tested, and not measured: it needs many machines. |

## What the tail is now

A timeline of both cores beside each node's waits shows one pattern. The kernel balances threads and not work. So a node that shares its core with a burst of the workers or the catalog gets a quarter of it for hundreds of milliseconds, or two nodes share one while the third has the other. Gateways move away, and that node's apps cannot. The bursts are of many kinds: sealing ahead of the throttle, the workers' collections, Pebble's compactions, listings for metrics, and the ledger's sweep. A step of the sweep took about 40 ms on all three members at once, and is now a quarter as large.

| Priority of catalog and workers | p90, ms, in two runs |
|---|---|
| As the nodes' | 51, 34 |
| Nice 4 | 36, 25 |
| Nice 10 | 25 |
| Workers alone at nice 6 | 34, in the second |
| `SCHED_BATCH` | 59, in the first |

So priority is the one lever that works on all those bursts, and it needs the catalog too. We left it: [nice 10 starved ingestion twice](cold-at-full-size.md#the-lower-priority-starved-ingestion-again), and we did not run those checks for nice 4. That is the next thing to try.

## What failed

| Tried | Result |
|---|---|
| A prefetch instruction, in assembly, for what the disk has delivered (in commit ac46a24) | 0.3 µs at most. Taken out. |
| The same for the directories and cache sets of all of a round's retries | The scan fell by 1.9 µs, and the prefetch took 1.1. As [before](cold-at-full-size.md#what-failed), most of the time only moved. |
| **Spacing all requests** to a target that grants room 1 (commit cca0451) | We expected a fifth of the CPU, and got 3%: room 1 already gathers as soon as a node is late. The median rose by 1.5 to 3 ms, and p99 was 53 against 45, and 39 against 34. Searches held 20,200 and 26,900 a second, where f9691e9 held 18,900 and 27,000. |
| Rounds of 2 and 3 ms | 44.4 and 43.8 µs against 47.6, and no better tail. A node that is short of CPU never rests anyway. |
| `io_submit` as a raw call | 40.2 µs against 42.1, since Go's monitor no longer takes the processor away. The same tail, and [it can stall the process](outside-assumptions.md). |
| Requests 9 ms apart; answers that linger for 6 ms | p99 52 and 53 ms against 43 |
| Room 3 with spacing, and a reply as soon as a request is whole | p99 55 ms against 41 |
| Room 1 always; time slices of 0.7 ms for nodes | Each took a third off p90 in one run, and nothing in the next. |

## Lone lookups

`lookup-direct`, cached, at 16,000 a second on 4 cores, one run each: 100 µs in the node and 90 in the client at f9691e9, and 76 and 88 now. That is 87%, against a target of two thirds. A bare WebSocket took 43 and 36. In the node, writing is 28%, waking 19% and reading 14%. In the client, writing is 27%, waking 18%, reading 12%, the lab's check 9% and opening 8%. So the client's allocations were left alone.

## The lab's causes

We planted faults to check [the causes of slow seconds](steady-measurements.md).

| Fault | Named |
|---|---|
| The lab stopped for 2 s | `generator` |
| Busy loops on the servers' cores | `run queue` |
| A node stopped for 2 s | `run queue`, which is **wrong**: on shared cores some thread waits 20 ms in most seconds. The waits must now come to half of the second's p99. |
| One node's reads throttled; forced collections | No second was slow. |

Stalls of the shared disk, which we did not plant, were mostly named `disk`. `collector` is named whenever a long collection ends in a slow second, also where the backlog came first and filled the heap.

## On an idle machine

`lookup-cold --quick`, with 6fe2702 and f9691e9 in turn, each with its own lab, on 32 cores that ran nothing else. Cells are lookups held a second per core, in the order of the runs. No answer was wrong.

| | 6fe2702 | f9691e9 | Ratio of the medians |
|---|---|---|---|
| A new cluster for each run | 19,951; 16,777; 21,184 | 7,054; 19,426; 16,335 | 1.22 |
| One `--dir` for each program, so the second and third runs reopen it | 15,385; 10,680; 5,323 | 16,335; 19,426; 13,850 | **0.65** |

At about 39,000 a second, the nodes took 38 µs a lookup against 43. The new code leaves a tenth of the two cores idle at its held rate, where f9691e9 leaves 2%.

The second row is not explained. Its worst run took 1.08 reads and 3.4 kB from the disk for a lookup, where all others took about 0.7 and 1.2. The new program's data also grew from 399 to 455 MiB over the three runs, and the old one's from 359 to 403.
