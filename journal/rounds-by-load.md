# Rounds that follow the load, and priorities that change together

**Partly superseded:** the longer rounds [were deleted](#the-longer-rounds-are-deleted).

## The problem

`lookup-cold` held 1.26 times the release's rate, at no less CPU for a lookup, and a step that fell behind stayed behind for seconds. We looked for changes of structure, since [small trims were used up](lookup-cpu.md).

**Kept: a machine's nodes change their priority at the same moments (6b0df5be), and a one-core process that is short of time makes its rounds 2 or 4 ms long (ebc009a0).** Together they took 7 to 11% off the nodes' CPU at a fixed rate in two runs, and under 2% in a third that the host spoiled. They add 2 to 4 ms to the median. **A higher held rate is not shown, and nothing that we found closes the gap to 1.6 times.**

## Where the time goes

These are single profiles by `perf` of 292cd116, with 2^25 hashes, on two cores of a busy Xeon. Cells are µs a lookup. The second run had rounds of 4 ms, was behind, and had not finished filling its cache. [The floors](lookup-cpu.md#the-floor) are from a bare program on the same kind of machine.

| | 50,000 a second | 70,000 | Floor |
|---|---|---|---|
| Gateways' frames: parsing, TLS and sending | 4.1 | 1.8 | 2.3 for these four |
| Apps' answers: TLS and sending | 2.5 | 3.2 | |
| Reading and decrypting all requests | 1.8 | 1.1 | |
| Polling, and parsing apps' HTTP | 1.4 | 1.3 | |
| First scan | 1.9 | 2.5 | 1.1 for both |
| Second scan, with the filling of the cache | 2.2 | 3.7 | |
| Writing buckets and records | 2.0 | 2.2 | 0.9 |
| Disk reads | 3.0 | 3.4 | 2.5 |
| The queue, the router, and an answer's way to its frame | 2.3 | 2.9 | 0.5 |
| Go's scheduler, with switches between processes | 0.4 | 0.3 | |
| The collector, and the rest | 0.4 | 0.7 | |
| The nodes' ingestion, mostly merges | 1.3 | 0.4 | |
| **Nodes** | **23.1** | **23.2** | **7.3** |
| Catalog; workers | 1.2; 1.0 | 1.3; 1.1 | |
| Gateways' requests, for each lookup | 0.69 | 0.13 | |
| Reads | 0.65 | 0.80 | |

Only the gateways' messages shrink with the load. Apps' lookups are not forwarded here, unless a disk is late. No function of ours takes over 0.6 µs, and a system call's entry and exit about 0.1 in all.

The quiet 32-core machine, an EPYC, is slower. Timers in the nodes gave 12 µs a lookup for sending at 36,000 a second, and 5.5 to 6.4 at 65,000. Submitting reads took 4.3 to 5.5. So those two calls alone take about 10 µs near the limit, where 1.6 times the release's rate allows the nodes 21 in all.

`lookup-apps` had one profile, with 2^22 hashes and one front, at 24,000 a second on two cores:

| Front: 31 µs | | Nodes: 23 µs | |
|---|---|---|---|
| Encrypting and sending answers | 10.5 | Scans and buckets | 5.1 |
| Polling, reading and parsing | 6.0 | Messages and the rest of a lookup | 3.2 |
| Records and frames | 4.6 | Their own ingestion and scrub | 11.7 |
| Providers' records, for apps whose copies had expired | 3.0 | The rest | 3.4 |
| The rest | 6.9 | | |

Its requests to nodes held 12 lookups each, so **gathering is no longer what it lacks.** Gaps of 8 and 12 ms, and rounds of 2 and 4 ms, left the front at 25 to 27 µs. We changed nothing for it.

## Why a step stays behind

Three things feed a backlog. The first two were counted in every step of the runs below.

- **Moved lookups miss the cache.** The kernel leaves two nodes on one core for 100 to 300 ms, so routers must move load to the third. In steps that were behind, they moved 30 to 40% of all lookups, against 2 to 20% otherwise, and reads rose from about 0.60 to 0.73. Hedges add up to 5%. That takes the margin from which the backlog would be cleared.
- **Full cores end the priority.** The mean nice value was −10 to −14 in those steps, against −20.
- **Each node changed its priority at its own time.** With busy loops beside them, the nodes were at different levels for 100 to 250 ms at every change. One at −7 beside one at −20 got 14% of a core for 50 ms, where it needed 40. Their periods now end at the same instants of the wall clock.

Hedges are not the main cause: without them, steps fell behind too.

## What was tried

All this is at the standard size on the quiet machine. A throwaway build changed variants between steps of 4 s, in a shuffled order. Commit d257bce6 has the last such build. No answer was wrong. Cells are the nodes' median µs a lookup, and then each step's p99 in ms, where 999 stands for any more.

| At 65,000 a second | Run 1 | Run 2 | Run 3, while the host took much |
|---|---|---|---|
| As before | 27.4: 328, 30, 29, 23 | 27.6: 999, 541, 434, 999 | 28.3: all over 500 |
| **Both changes,** and merges that rest as they go | 25.6: 78, 32, 28, 26 | 25.5: 42, 78, 43, 40 | 27.8: all over 500 |
| That, with apps' answers sent at the end of the pass | 25.3: 56, 52, 28, 25 | 26.7: 999, 225, 59, 62 | 29.3: all over 500 |
| The third row, with rounds of 1 ms | 27.7: 39, 24, 20, 27 | 27.4: 40, 229, 86, 68 | 29.1: all over 250 |
| The third row, with merges as before | 25.2: 123, 22, 21, 29 | 26.2: 999, 127, 76, 28 | 28.1: all over 170 |
| The third row, without hedges | 25.1: 42, 30, 25, 21 | 26.0: 303, 111, 46, 37 | 28.8: all over 500 |

At 36,000 a second the first row took 42.6, 41.1 and 47.9 µs, and the second 37.8, 37.9 and 47.6.

- **Longer rounds** save 3 to 9% by themselves in the first two runs, and **their tail is no better**, [as before](full-cores.md#longer-rounds-on-full-cores). We kept them this time for the CPU, which they leave to whatever shares the cores. A loop goes by how much it sleeps, so it needs no permission and no view of the machine. It collects its reads every millisecond meanwhile.
- **Changing the priority together** was not measured alone. Every row but the first has it.
- **Merges that rest as they go** (69ec627d) spread a burst of a third of a core over five times as long. That made no difference that we could see, and was taken out. It may matter in a large store, whose merges last seconds.
- **Sending at the end of the pass** took 0.3 to 1.1 µs off the sends in all six comparisons, probably because fewer of them wake a reader. The total did not follow, so it was not kept.

Two earlier sets of runs had these. Their steps were mostly past the limit.

| Tried | Result |
|---|---|
| Gateways send to each node only every 10 ms | At 50,000 a second on the Xeon, under a third of the messages, which then took 2.7 µs less. At 72,000 on the EPYC nodes gather as much by themselves, and no step but one held. |
| A margin of 10 ms before a lookup moves | As many moved, and later. |
| Rounds of 3 ms with room 1; of 6 ms | No less CPU than 4 ms, and a worse tail |
| The cache admits few buckets of slots that prefer another node | 0.62 reads against 0.65, in a model of the cache alone. That is 1% of the CPU, and it would slow a node's warming after a failover. Not built. |

**A wrong guess:** that gathering would raise the limit. Gateways' messages are a fifth of the cost at moderate load, and next to nothing once a node is behind.

## What is left

- Nodes that are behind answer about 80,000 a second on two cores, at 21 to 23 µs each. To hold 81,000 they would need about 17.
- A reused folder grew dearer from run to run: 0.56, 0.59 and 0.67 reads at 36,000 a second. Light files grow, and take memory from the cache. A restart also forgets the store's inflow, and so may start a sweep of merges just as the cache is filling.
- After a restart, light files lack the bits that let a lookup skip them, until they are merged.
- `lookup-relayed` and `node-cold` were not run. Neither change touches the rounds of a process with several cores.

## The search afterwards

Standard `lookup-cold --duration 10s --near 56000` ran in turn on a quiet 32-core machine, with the same lab. No answer was wrong.

| | Held a second per core | µs a lookup at 32,000 a second |
|---|---|---|
| ab2859b0 | 23,510; 29,680; 23,510 | 57.5, 55.5, 59.5 |
| 957a68f1 | 28,000; 23,510; 28,000 | 49.7, 49.0, 47.3 |

A lookup is 15% cheaper, but the held rate is within the release's range. The third new run had four stalls, which we did not trace.

**This may be a step back.** On another such machine, with `--near 48000`, 399d7f06 had held 30,300, 36,100 and 32,100, against the release's 27,000, 22,600 and 25,400. The two commits have not run in turn. The longer rounds are the first suspect, since they spend milliseconds of the 40, so the next search should be without them.

## The longer rounds are deleted

Standard `lookup-cold` ran in turn on a quiet 32-core machine. Each program reused its own folder. No answer was wrong.

| | Held a second per core | µs a lookup at 32,000 a second | `overload`, at twice 56,000 |
|---|---|---|---|
| ab2859b0 | 26,400; 29,700; 28,000 | | |
| ec34f537, with rounds of up to 4 ms | 39,700; 28,000; 23,500 | 44.6, 49.3, 47.4 | 0.54 |
| **The same with rounds of 1 ms** | 39,700; 35,400; 21,500 | 45.2, 57.7, 54.5 | 0.92 |

They saved up to 15% of the CPU at moderate load, and held no higher rate, as in both earlier tries. The one run each of `overload` was worse with them. So they are gone, and ebc009a0 has the code.

Both new builds fell from run to run, and the release did not. The host was also noisier from the second run on. That fall is larger than any difference between the two builds.

We read the code for two other items of "What is left", and changed nothing. A restart sets the store's inflow to 0, which gives the merging of an idle store for about the first 40 s of the standard stream. But the lab's nodes are idle for longer than that while the readers connect, so a search could not show a gain. The skip bits were not tried.
