# Eleven million contexts, and a real node's entries

No cluster had been measured at 10 million contexts. A store of 17 GB [had been](block-cache.md#a-real-nodes-size), with a p99 over 100 ms in 5 of 26 periods that nobody could explain.

**Kept: a merge of records reads a resident file in place, which ends the one stall that was the store's own. Whoever sends records must hold them in memory: without that the rate falls fourfold or more.** No answer was wrong.

All runs are of 0f993cb, on a virtual machine whose disk other work kept at 20,000 to 80,000 reads a second. Each figure is one run or one search.

## The cluster

It had 10.9 million contexts, 2^25 hashes and 17 to 18 candidates in a bucket, on three nodes. `hushdex-lab bench lookup --hashes 33554432 --contexts 10000000 --dir D` loads it.

| The load | Minutes | Contexts a second |
|---|---|---|
| The first 6.6 million, from all 420 chains, on 7 or 8 cores that the providers shared | 19 | 5,700 |
| Walking the rest of the two longest chains, 2.5 million advertisements each | About 10 | None |
| Applying those, on 6 cores | 14 | 5,200 |

In the first part a context took 500 µs in three members, 300 in the workers and 46 in three nodes. The rate did not fall with size.
The lab took the walk for a stall and gave up after three minutes, so the second row is of a restart. Its patience now grows with the contexts, and it signs what it resumes on all cores.

| | Disk, MiB | Memory, MiB | Ready after a restart |
|---|---|---|---|
| Node | 3,200 | Its cache, and 580 to 660 | 4 to 7 s |
| Front, with 10,000 connections | 1,300 | Its cache, and 770 to 840. All records take 1,217. | 2 s; **30 s from empty** |
| Catalog member | 3,000 | 630 at most | |
| Worker | 60 | 270 at most | |

The empty front copied on two cores without lookups, while the nodes refilled their caches. Four gateways downloaded 1,213 MiB each in 56 s, or 100 s from cold nodes.

### Lookups

All servers shared two cores at one priority, beside the standard stream. There were four gateways, since 32 whole copies would take 44 GB, so their batches are larger than the standard's.
A throwaway driver set each role's `--cache-mib`, searched with runs of 10 s, and ran the result once more.

| Readers | `--cache-mib` | Held, a core | p99, ms | Run again | Reads a lookup |
|---|---|---|---|---|---|
| Apps, through a front | 2,200 at the front: all | 2,860 | 19 | 56 | 0 |
| | 240: a fifth of the records | 580 | 23 | 164 | 20 |
| Gateways with every record | 4,500 at the nodes: all | 80,500 | 35 | 45 | 0 |
| | 470: a seventh of a node | 11,000 | 34 | 34 | 1.07 |
| Gateways with 256 MiB, a fifth of the records | All | 7,760 | 28 | 23 | 0 |
| | A seventh | 1,900 | 28 | Overloaded: 30% in time | 13 |

**Four of the six rates did not hold a second time,** so they are edges and not rates to plan with. Those that read the disk also depend on what others left of it.

A gateway that holds the records does not care how many there are: a lookup cost the nodes 9 µs and 0.9 kB. With a fifth of them it cost 41 to 81 µs, by the rate, and 4.3 kB.

**The rates that send records from memory are set by the tail, and we have not found all of its cause.** Apps held 11,300 a second for 5 s on 1.1 cores, and the small gateways 54,000, but neither for 10 s.
Without the stream, 16,000 apps a second took 60 µs in the front and had a p99 of 92 ms. In 20 s of a one-thread node's trace, two collections marked for 105 and 159 ms, and writing a file kept the processor for up to 61 ms, on cores that were 92% busy.
Marking probably grows with the table of contexts. We ran no cluster with fewer contexts on the same cores, so that is a guess.

**A restarted process is ready before its records are in memory.** They came at about 50 MB/s: 24 s for the front, and 70 for a whole node. Until then it has the slower rows' capacity. We did not change that, nor offer load during it.

Each update copies a gateway's list of chunks, which we feared would make the download quadratic. A record took 0.53 µs at a million and 0.80 at ten, and an update 1 ms and 2 MiB. That was left alone.

## One store

`BenchmarkTraffic` on two cores, with `-contexts 1000000 -cached 7 -apps 0.2 -inflow 8000 -for 10s -sweep`, at 20,000 lookups a second.
The first large run, on 17.4 GB, ended after three quarters of its sweep. The second removed another tenth of the contexts from the 16.1 GB left, and swept all of it. The small store had the change below.

| | 1.9 GB | 17.4 and 16.1 GB |
|---|---|---|
| Opening | 0.3 to 0.9 s | 1.4 to 2.7 s |
| A whole sweep | 1 minute | 10.5 minutes |
| Reads a lookup | 0.68 to 0.71 | 0.49 to 0.57, and 0.81 to 0.85 in the first 10 s |
| CPU a lookup, with the generator | 29 to 38 µs in the sweep, 24 to 29 after | 33 to 46, and 27 to 30 |
| p99 of the median period; of the worst | 5; 48 ms | 8; 777 ms |
| Periods over 40 ms; over 100 | 1 and 0 of 12 | 8 and 4 of 109 |
| Memory past `--cache-mib` | 90 to 150 MiB | 110 to 170, and 430 in the worst period |

Neither size held 40,000 a second. A read then took 4 to 8 ms on the shared disk, so the store's own limit was not found.

### The slow periods

Beside the store, another process read one sector every 4 ms and logged the device's counters. A flight recorder traced the second run's stalls.

| The device's reads a second, 11,000 of them ours | Periods | Median p99 | Worst | Over 40 ms |
|---|---|---|---|---|
| Under 30,000 | 14 | 5.2 ms | 11 | 0 |
| 30,000 to 55,000 | 38 | 7.7 | 777 | 4 |
| More | 57 | 9.1 | 117 | 4 |

**Six of the eight were the device.** The other process's read took 56 to 203 ms in them too, and the traces that we read show reads waiting in the kernel. In the worst, 443 ms, the device took 700 MB of writes in a second, many times what the store writes.
A seventh, of 68 ms at 75,000 reads a second, has no trace and no slow probe.

**The worst was ours.** After the removal, a merge rewrote a resident file of records, and began by copying all of it into new heap. Go cannot preempt a copy, and untouched pages are slow on a virtual machine.
A collection that wanted that goroutine's stack spun on the other processor, so nothing ran for 301 and then 505 ms. The earlier run's stalls "at a start" were probably this; those near a flush did not show as such.

The benchmark's file was unusually large, since it flushes a million records at once. But a real front's are 31 MiB. A merge now reads the resident file in place, and sizes its list of records once.

| p99 of 4 s in which the file is rewritten, five runs each in turn | Before, ms | After |
|---|---|---|
| 159 MB | 79, 107, 200, 471, 515 | 2.4 to 4.9 |
| 32 MB | 3, 5, 15, 66, 82 | 1.7 to 3.8 |

We did not measure the two changes apart. Cutting a flush's records into pieces would bound the copy too, but not for files that are already written.
