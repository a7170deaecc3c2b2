# `lookup-cold` at the standard size

The store had only been measured at a quarter of the standard size. At 2^26 hashes in a million contexts, a node has 3.9 GB and caches 551 MiB: 33 for directories,
116 for records, and the rest for light files and blocks. At 0a64174 three such nodes on 2 cores did not hold 16,000 lookups a second. They made 0.82 reads for each, and the cores were a fifth idle.

**Kept: the cache stays with the preferred slots, askers stay with the preferred replica while the others are busy, and no call to the disk keeps a processor.
The target of 20,000 a core is still missed.** The new code's searches below had the catalog and workers at nice 10, [which was taken out](#the-lower-priority-starved-ingestion-again), so they flatter.

All runs are on a virtual machine whose other cores and disk were busy with other work, at a load average of 25 to 45. We left out runs in which the host took over two cores.
Variants ran in turn on one cluster, for 10 or 12 s each, so they met different parts of the stream.

## The result

`hushdex-lab bench lookup-cold --near N`, in this order on the same folder, which the stream had grown by 9% by then:

| | Held, a core | p50, p99 ms | Reads a lookup | Nodes, µs | Catalog and workers, µs |
|---|---|---|---|---|---|
| 884f8ce, from 28,000 | 15,680 | 5.4, 38 | 0.714 | 54 | 8.6 |
| 0a64174, from 16,000 | 7,559 | 1.2, 25 | 0.765 | 89 | 18 |
| ab3810d, from 31,000 | 9,643 | 1.8, 29 | 0.724 | 80 | 18 |
| ab3810d, from 28,000 | 12,500 | 2.5, 31 | 0.744 | 67 | 10 |

**The searches of the new code differ by up to 1.6 times, and we do not know why.** In the worst, the catalog and workers took 0.35 cores against 0.27, and the nodes read a quarter more bytes a lookup, which suggests merges. The host took nothing.
With `--cached 1 --duration 10s`, 884f8ce held 25,446 a core at 33 µs. So cold is 38 to 62% of cached, against a target of 60, and the reads miss 0.7 narrowly.

Most of the fall in CPU is that lookups share more at a higher rate: at 30,000 a second, which it did not hold, 0a64174 took 52 µs too. What changed is the tail.
The new code has other work of the same day in it, on the catalog and the read path.

These are at fixed rates, with the changes below:

| | Lookups a second | p99, ms | Reads a lookup | Nodes, µs |
|---|---|---|---|---|
| An even hot set, when light files had left the blocks 287 MB | 24,000 | 17, 19 | 0.84 | 62 |
| A thirtieth cached, 129 MiB | 8,000 and 12,000 | 23 and 20 | 3.2 and 3.7 | 157 and 111 |

A thirtieth of this size is less than the directories and records, so apps' lookups read records from the disk. A thirtieth of 17.5 GB would hold them.

## The preference gained nothing

Each slot prefers one replica, which in the store's own benchmark triples what a cache covers. In the cluster, a counter for each third of the slots showed 0.74 to 0.78 misses in the preferred third and 0.81 to 0.87 in the others.
There were three causes.

1. **A quarter to a half of a node's lookups were for other slots.** Apps explain 13%. The rest were gateways leaving a node that had stood still for a few milliseconds, as each of three on two cores often does.
   What moves costs more reads, so all nodes got slower, and more moved.
2. **Seeding took those slots for wanted,** since it asked only for half of the mean demand. It now asks for the mean. In a test with half of the lookups spread evenly, misses in the wanted slots went from 79% to 10%.
3. **Nearly every miss displaced a seeded block.** A count-min sketch gives a block that was asked for once more than the least of its dozen neighbours. A block must now lead by more than 2.

The third, simulated with the real cache at a quarter of the size. Cells are misses, and evictions for each lookup:

| Lead needed | Other slots' share | In the second 100,000 lookups | After 2 million more |
|---|---|---|---|
| Any | 13% | 0.660, 0.27 | 0.618, 0.07 |
| **Over 2** | | 0.646, 0.02 | 0.615, 0.02 |
| Any | 30% | 0.721, 0.26 | 0.671, 0.07 |
| **Over 2** | | 0.698, 0.02 | 0.669, 0.02 |
| Over 1, or over 3 for other slots | | 0.695, 0.10 | 0.664, 0.03 |

Telling the slots apart gained half a point, and was not built. With 2 and 3 together, the preferred third misses 0.64 to 0.67 and the others 0.85 to 0.91.
Blocks of 373 MB are 26% of that third and the hottest keys 12% of lookups, which predicts 0.65. So the preference does now triple what the cache covers, with apps in the mix.

For the first cause:

| An asker leaves its replica | Lookups a second | p99, ms | Reads a lookup |
|---|---|---|---|
| At twice another's delay, plus 1 to 5 ms | 26,000 | 68, 61 | 0.80, 0.78 |
| With 10 ms more | | 40, 42 | 0.75, 0.74 |
| As in the first row, once ingestion had a lower priority | 30,000 | 28, 26, 33 | 0.76, 0.73, 0.74 |
| With 10 ms more, in nodes' routers too | | 54, 30, 64 | 0.75, 0.72, 0.73 |
| **With 10 ms more only if the other has cut its room** | | 24, 37, 19 | 0.73, 0.72, 0.69 |

The last leaves an idle cluster as quick to move as before. A backlog at one target is never overlooked, so a hot key still spreads.

## One processor waited for the disk

[Earlier traces](the-tail.md) had blamed "blocking system calls" without saying how. A thread in such a call keeps its processor until Go's monitor has seen it there twice.
The monitor slows to a look every 10 ms when it finds nothing to do, and lookups make only raw calls. So on a one-core node every sync of the log, every read or write of a merge, and
every deletion stopped all lookups for its whole length, up to 20 ms. Those calls now hand the processor over first, by the runtime's `entersyscallblock`.

`go test ./internal/platform/diskio -bench Stall` writes, syncs and deletes a megabyte beside a busy goroutine. That stood still for 4.6, 4.6 and 5.3 ms, and now for 2.1, 2.0 and 2.1.
What is left is probably the copy and the kernel's own work. **We did not isolate a gain in the cluster,** where the noise is larger.
AIO would have served for reads and syncs, but ext4 makes a write that extends a file wait, and it cannot delete. A second processor for each node [costs up to a quarter more CPU](event-loops.md).

## Bursts of ingestion

A timeline of both cores showed the catalog and the workers at 15% on average, and at 30 to 50% for hundreds of milliseconds. A node that shares its core with another node and one such thread gets a third of it, and at 28,000 a second it needs over 0.4.

| At 28,000 a second, in turn | p99, ms |
|---|---|
| All alike | 123, 44, 74 |
| Nodes as `SCHED_BATCH` | 68, 58, 82 |
| **Catalog and workers at nice 10** | 36, 24, 51 |
| Both | 42, 50, 56 |

`hushdex up` and the lab's benchmarks did the third from 1b21cb3 to 0f993cb, whatever program the lab was given. It saves no CPU, and changes nothing where the roles have machines of their own. [An earlier try](the-tail.md) showed no gain, and we do not know why.
We feared for ingestion, but `replay --quick --rate 28000` took 41 s with a worst p99 of 51 ms, against 47 s and 201 ms without, in one run each.

### The lower priority starved ingestion again

[As before](replay.md#holding-the-rate), that fear was right. `hushdex up` of 0f993cb ran on 2 cores, and `hushdex-lab run --hashes 500000` on two others for 30 s, with the standard stream. The busy loops were shells in the same scheduling group. Each row is one run.

| Beside | Nice | Hashes acknowledged | Median and longest acknowledgement, s | Lookups |
|---|---|---|---|---|
| Two busy loops, 2,000 lookups a second | 0 | 98% | 0.24, 0.83 | p99 14 ms |
| | 10 | **57%** | 4.2, 17 | p99 336 ms |
| 150,000 lookups a second | 0 | 98% | 0.52, 1.5 | 795,000 in time |
| | 10 | **29%** | 7.3, 24 | 71,000 in time, with the generator far behind |

No leader changed, and no node logged a lost lease. Lookups probably suffer because those in doubt wait for the starved leader. It is gone from both.

One more run was discarded, in which the checker called 1,501 answers garbled. An earlier lab was probably still announcing to the same ports, as the same providers. Two labs on one cluster do make the slower one report wrong answers, 19,000 in our trial. But those were premature or missing, and their record was not kept. [A later try](garbled-answers.md) gave garbled ones too.

## The profile, and the floor

`perf` on both cores at 34,000 lookups a second, in µs of the nodes' CPU a lookup. The floor is what the kernel and the ciphers took of each row, and for the store's rows an estimate of one miss in the processor's cache for each structure that it must touch.

| | Now | Floor |
|---|---|---|
| Sending answers, which on loopback includes the reader's side of TCP | 12.1 | 10 |
| Submitting and collecting 0.75 reads | 7.7 | 7 |
| Reading requests, polling and scheduling | 7.3 | 4 |
| Scans, most of them twice | 9.9 | 4 |
| Apps' records, and encoding | 4.8 | 2 |
| Parsing, the queue and the rest | 6.9 | 1 |
| Ingestion, merges and the collector | 2.9 | 2 |
| **All** | **51.6** | **30** |

The catalog and workers take another 6.6. The target leaves the nodes 43, if the cores are never idle and three nodes share two evenly. So we are at 1.7 times the floor, and not within 1.3.
No function of ours takes over 1.1 µs: the time is in misses that depend on each other, in a cache that three processes and the kernel take from each other.

## What failed

| Tried | Result |
|---|---|
| Prefetching for all the retries of a batch of reads together | The time moved: scans took about as long, and the prefetch 1.5 to 2 µs. Nodes with and without ran side by side. |
| Letting answers wait 8 ms for others, in place of 2 | A fifth fewer requests, and the same 58 µs |
| At most one reply on a stream every 8 or 16 ms | 48 and 45 µs against 53, for a median of 13 and 24 ms against 3 to 5, and no better p99. We had guessed that gateways' messages were half of the cost. |
| Huge pages for a node's heap | 79 and 57 µs, beside 78 and 49 |

**Merging light files sooner** was calculated and not tried. They grow by 13 to 23 MB a minute, up to a nineteenth of the store, and take their memory from the blocks.
So a run that starts at 0.70 reads passes 0.8 ten minutes later. Merging at a 64th would save about 0.04 on average, for twice the CPU that those reads cost and three times the writes.
A node of a large cluster gets a small share of the stream, and already merges at a 64th.

## The store's other targets

Single runs of 884f8ce, at reduced sizes. None had a wrong answer.

| | Size | Result |
|---|---|---|
| `remove`, beside 14,000 lookups a second | 2^23 hashes | 1.05 s, and 90% of the space back after 118 s, with the rate held |
| `repeats` | 2^22 | 0.003% |
| `repeats-cold` | 2^23 | 2.7% at the peak |
| `ingest`, beside another load | 2^23 in 125,000 contexts | 9.1 CPU seconds a million, and 30.8 bytes an entry with the records |
| `ingest`, at the same time as 0a64174 | 2^23 in 20,000 | 4.5 against 4.9, and 28.9 bytes in both. The nodes' part was 2.3 against 2.1. |
