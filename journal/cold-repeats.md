# Repeats with a cold cache: bounding a flood

**Partly superseded:** most repeats now stop [at the worker](repeats-at-the-worker.md), and [disk-reads](disk-reads.md) changed when a node probes.

A node whose files miss the page cache confirms about 4,000 repeats a second and stores the rest as twins, for merges to drop
([repeats](repeats.md)). Nothing tied the one to the other, so sending everything again doubled the disks.

**Kept: every byte stored unprobed calls for 16 bytes of merging, and a node stops fetching while its merges are behind.
Growth is bounded at any rate, but the target of 2% is missed above 12,000 cold repeats a second on one node.**

## The flood, before and after

`bench repeats-cold --cores 4`: three nodes, one run each, on a machine and a disk that other work kept busy. The first two columns
are `--hashes 10000000 --rate 20000`, which is 545 MiB a node and 10,000 lookups a second. The last is `--hashes 20000000`, without lookups.

| | Before | After | After, twice the data |
|---|---|---|---|
| Peak growth | 104% | **11.8%** | **11.0%** |
| The same, for each node | 570 MiB | 64 MiB | 120 MiB |
| Repeats a second | 488,000 | 121,000 | 125,000 |
| Bytes written for a repeat, all processes | 356 | 1,632 | 1,553 |
| Lookups refused | 63,507 of 1.0 million | none of 2.0 million | |
| Lookups' p99; in the worst 10 s | 18% were late or refused | 16 ms; 59 ms | |
| Leases handed back | none | none | none |

The worst 10 s were the first. No answer was wrong. The peak is more than a sixteenth because the node's log, the flood's first round,
8 MiB of credit and the files of a merge come on top. I expected the share to fall with twice the data, and it hardly did.
A first round of 64 MiB, once in the log and once in files, would explain 120 MiB, but the peak was not broken down.

## Why a sixteenth

Keeping twins to a share *s* of the store costs 28/*s* bytes of rewriting for each, whatever its size. At 72,000 a second that is
32 MB/s for a sixteenth, 64 for a 32nd, and 100 for 2% before any overhead. `bench lookup-cold --hashes 10000000 --rate 20000 --duration 20s --cores 4`, two runs each:

| | Stream acknowledged in time | Lookups' p99, worst 10 s | Disk reads a lookup |
|---|---|---|---|
| No bound | all | 18 and 32 ms | 1.09 |
| **A sixteenth** | all | 18 and 19 ms | 0.96 |
| A 32nd | 82% and 64% | 102 and 25 ms | 1.04 |
| Probe everything (earlier: 20 million hashes, 5 cores) | 50% and 53% | | 6.3 |

So a 32nd already loses the standard stream on one group, and 2% was not tried. The two differ in the constant `twinCost` alone.

## Why wait, and why count merging

These were reasoned, not built:

- **Probing once past a budget** takes the disk from lookups. It also holds a view for seconds, which pins every file that merges replace meanwhile.
- **Counting the twins that merges drop** leaks: a run is let through on a sample, so some of it is new, and some is removed before its merge.
- **Measuring the light files** cannot tell twins from a bulk load.

A debt of merging has none of these faults. It falls with every merge, so rounds move in small steps. New entries never incur it.
It is forgiven when no slot has 1% to merge, so it cannot block a node for good. A restart forgets it, which costs 8 MiB of credit.

## What failed

- **Waiting alone.** Under a flood the leader put all 64 MiB of waiting steps in one round, which took about 30 s. The node that came last was told that it
  was lagging: four leases were handed back in 80 s. Now a node reports that it is paced. The leader waits for it, and keeps rounds to 1 MiB a group.
  The report lapses 3 s after the last merge that worked, so a broken disk still cannot stop ingestion.
- **Resting between merges** while fetching waited for them. At a 32nd that took in about 70,000 repeats a second. A node now rests only while it keeps up.

**[Since mended](bugs/repeats-hold-up-others.md):** a flood's first round is opened before any node is paced, so it can be the whole 64 MiB. Acknowledgements were slow for the first 30 to 45 s of both runs.

## Slower repeats are merged sooner

Where it costs under 32 MiB/s, the store merges at a share down to a hundredth. This was measured before the debt existed.
One store of 100 million entries (2.85 GB), told that it is cold, got 8 million repeats in eight writes a second of a node's time. It was flushed as a node would,
and merged until nothing was due. Growth counts the node's log.

| Repeats a second | Peak growth, at a sixteenth | Merged sooner | Bytes written for a repeat, at a sixteenth | Merged sooner |
|---|---|---|---|---|
| 12,000 | 6.3% | **1.4%** | 442 | 1,729 |
| 36,000 | 7.6% | 3.8% | 411 | 724 |
| 72,000 | 7.6% | 6.3% | 418 | 409 |

12,000 a second on each node is the whole standard stream on six groups. The first attempt still grew 8.7%, in a small store, with the twins gone:
files that a sweep had partly merged away were left until they wasted a sixteenth. They now have a share of their own, which shrinks with the other.
