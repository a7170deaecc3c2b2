# Keeping the priority through a burst

**Undone later.** It had loosened a test's limit from 3 s to 7, and took the catalog's and the workers' CPU for that long. Lookups again have ingestion's bursts in their tail.

## The problem

`lookup-cold` [lost runs](lookup-priority.md#the-result) at rates that left CPU to spare. At the standard size, we set each node's waits of over 15 ms beside `perf`'s timeline of both cores. At 38,000 a second, nearly every slow tenth of a second had a burst of ingestion in it. A worker took up to half a core, and the catalog up to 0.4, against 0.25 for both on average.

That fills the cores, and a node gave up its priority as soon as they were full: to nice −7 after a second. So the priority went just when it was needed. It also took 1.5 s to arrive when lookups began.

**Kept: on full cores the priority stays at −10 for up to 5 s, and afterwards returns to −20 at once.** Time with idle cores earns those seconds back, one for one. A lasting overload ends the priority within 7 s. This saves no CPU, and we did not measure it by a search.

## What was tried

The machine was busy, and its host took up to 0.4 of our 7 cores. A throwaway build changed variants every 4 or 5 s within one run, in a shuffled order, for 40 s each. Work that one variant postpones falls on the next, which flatters the higher priorities.

| At 41,000 a second, with the standard stream | Over 40 ms | p99, ms |
|---|---|---|
| The rule before, which also had the run's slow start | 4.7% | 82 |
| Always −20 | 1.0% | 41 |
| That, with time slices of 1 ms | 1.5% | 47 |
| That, with the catalog and workers as `SCHED_IDLE` | 1.4% | 47 |

| At 36,000, with two busy loops as well for 2 s in every 5 | Over 40 ms | p99, ms | Seconds with a p99 over 40 ms |
|---|---|---|---|
| The rule before | 3.7% | 156 | 9 of 40 |
| **−10 for up to 5 s** | 0.6% | 34 | 4 of 40 |

Each table is one run. One bad turn gave much of the 3.7%.

We chose −10 and not −20 for safety. At −20 a catalog member gets a hundredth of a core, and a lease lasts only 2.5 s. A difference of 10 [had cost no lease or leader](cold-at-full-size.md#the-lower-priority-starved-ingestion-again) in 30 s of overload. Asking whether the node itself is late would not make −20 safe, since a node can fill a core and still be in time.

The cost is that other programs on those cores are slowed for 5 s and not 1. At 75,000 a second for 15 s, and at 110,000 for 8 s, no hashes were overdue at the end, and no node or member logged anything. A later run at 40,000 did [lose leases and fall behind](saturated-nodes.md). Runs under the old rule have too, but we did not compare how often.

## Wrong guesses

- **The refilling of the cache.** After a restart, seeding was over within 8 s of lookups at 18,000 a second, which is about the lab's warm-up.
- **A run in which no priority helped.** Its busy loops belonged to another login session. With Linux's autogroups, nice counts only among the processes of one session, so the priority does nothing against others.
- **A folder that had grown slow.** The shared disk had fallen below a sixteenth free, so the workers had deleted their key files, as they should. Repeats then reached the nodes, which took 0.86 reads a lookup and merged without rest. Check `hushdex_ingest_keys_disk_full` before trusting a run.
