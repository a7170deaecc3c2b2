# A priority for lookups that cannot starve ingestion

## The problem

At the standard size, f3a290d's `lookup-cold` held 1.15 times f9691e9's rate, against a target of 1.5. [Bursts of ingestion set the tail](cold-rounds.md#what-the-tail-is-now), and a fixed lower priority for it [had starved it twice](cold-at-full-size.md#the-lower-priority-starved-ingestion-again).

**Kept: a node raises its own priority while its cores have idle time, and four smaller changes. That gave 1.27 times, so the target is still missed.**

## The result

Lookups held a second per core, in the order of the runs, on 32 cores that ran nothing else. f9691e9's lab drove both programs in turn, with `--duration 10s`. Each program's folder was loaded once, so every run reopened it. The two rows had different machines. No answer was wrong.

| Commit | `--near`, new and old | Held | f9691e9 | Ratio of the medians |
|---|---|---|---|---|
| f3a290d | 30,000 for both | 13,393; 15,875; 14,174 | 12,836; 12,302; 10,601 | 1.15 |
| d655200 | 36,000 and 24,000 | 15,403; 17,008; 17,008 | 13,440; 12,000; 15,930 | 1.27 |

In the second row the ranges overlap. The nodes took 45 to 46 µs a lookup against 53 to 62, and 0.64 to 0.70 reads against 0.71 to 0.76. The catalog and workers took 7 to 8 µs against 9 to 18, which includes other work on them. The host kept the cores waiting for 146 s in all during f9691e9's first turn, and for 1 to 16 s in the others.

The first new run failed at 32,100 a second soon after its start, and then held 30,800 with a p99 of 12 ms on 1.55 cores. So something other than CPU still loses runs. The refilling of the cache after a restart is a suspect.

## How single changes were measured

A throwaway build switched variants every 1 to 4 s within one run, at the standard size, on 7 cores of a busy machine. The order was fixed, so a backlog or postponed ingestion could spill into the next variant. Trust what repeated.

## Priority

Cells are the percentage of lookups that took over 40 ms.

| | 40,000 a second | 46,000 | 47,000, with a busier host |
|---|---|---|---|
| All alike | 9.2 | 3.1 | |
| Nodes at nice −5 | | | 18.3 |
| −10 | 1.5 | 1.4 | 5.2 |
| −15 | | | 4.1 |
| **−20** | | 0.2 | |
| Catalog and workers as `SCHED_IDLE` | | 0.1 | 0.9 |

`SCHED_IDLE` did best. But an overload would stop the catalog for seconds, and a Go process that gets no CPU cannot be relied on to raise itself again. A process with a high priority can always lower it. Either way back needs permission, so **an unprivileged node gains nothing from this.**

While cores have idle time, a priority changes only who goes first. So the node watches their idle time, which also protects programs that are not ours. Watching for its own refusals would not do: nodes spend spare time on smaller batches, so they fill the cores well before they refuse anything.

| One run each | With the rule | Without |
|---|---|---|
| Over 40 ms at 38,000 a second | 0.2% | 1.9% |
| At 52,000 | 11.5% | 25.6% |
| 75,000 a second for 20 s: mean nice; overdue hashes | −1; none | 0; none |
| Two busy loops on the two cores: the same | 0; none | 0; none |

One run at 47,000 a second ended with 2.3 million hashes overdue. The shared disk had stalled just before, and a node had handed back its lease. We did not repeat it without the rule.

## The profile, and the roofline

`perf` at 34,000 a second, in µs a lookup, with only the first change of the next table:

| | |
|---|---|
| Scans and encoding | 10.6 |
| Submitting 0.69 reads | 6.3 |
| Sending to gateways | 6.0 |
| Sending to apps | 5.9 |
| Reading requests | 5.2 |
| The nodes' own ingestion | 2.1 |
| Go's monitor and scheduler | 1.3 |
| The queue, apps' frames and the rest | 6.3 |
| **Nodes** | **43.7** |
| Catalog | 6.7 |
| Workers | 3.3 |

System calls are 18 of the nodes' 43.7. At 52,000 a second, where batches are larger, the nodes took 31. [The floor](cold-rounds.md#the-roofline) is 17.4, so that is still 1.8 times. No function of ours takes over 0.9.

## What else was kept

| Change | By itself |
|---|---|
| Entries that pass the filter stay on the scan's fast path beside a small context | Not measured |
| A busy loop's `io_submit` is a raw call | 37.3 µs against 39.3, and 34.2 against 36.2. It had been [made ordinary](outside-assumptions.md) because ext4 may wait for a file's extents, which are now loaded when the file is opened. If they are dropped and the disk hangs just then, the node freezes. |
| A scan prefetches all its directories, blocks and cache sets together | Scans took 9.5 µs against 10.5, and 9.1 against 10.1 |
| A loop on one core works for 3 ms before it yields, and not 1 | The same CPU. p90 was 18 ms against 24, 33 against 36, and 24 against 55, in noisy runs. |

**The first of these gave wrong answers from a4f6761 until 4dd6743.** It stopped clearing the passed entries where an answer is cut, since the scan before had done so. Meanwhile another change had let a remembered bucket skip that scan. Such a bucket then went out with entries of the scanner's previous lookup. The tests missed it because each used a new scanner.

## What failed

| Tried | Result |
|---|---|
| Rounds of 2 or 3 ms, with or without room 1 and a longer linger | Up to 3 µs less, and a tail that was as often worse as better |
| Time slices of 1 ms for nodes | Better in one run and worse in the next |
| Giving up the priority over 5 s and not 3 | No better |
| Apps' reads without the node's router | The same CPU |

Profile-guided optimization was not tried. It cannot touch the kernel's share or the misses in the processor's cache, and it would compile every dependency a second time in CI. A cold lookup is still scanned twice, at about 2 µs for the first.

## Reopened folders

[Quick runs](cold-rounds.md#on-an-idle-machine) had held 0.65 times f9691e9's rate on reopened folders. That did not repeat. With each program's own lab and `lookup --quick` running beside it, d655200 held 16,777, 12,596 and 16,389, and f9691e9 held 3,527, 7,514 and 13,736. The first run of each made the folder.

The likely cause is the quick search, which never climbs again after one probe has failed. The 3,527 came from one slow second at 7,692 a second, after which 7,054 held with a p99 of 6 ms. The many reads of the earlier worst run fit a low rate, since merges and scrubs are divided by the lookups: at 2,000 a second we saw 1.01 reads and 14 kB for each.

A reopened quick cluster does cost more, in one pair of profiles. The catalog and workers took 0.45 cores against 0.35, largely in dials and queries while the lab's publishers had moved to another port. Light files had grown from 16 MB of the cache to 24, and lookups took 0.84 reads against 0.73, with more of them in the background. There were no overrides, and the profile showed no conversion.
