# The stream's bursts

**Problem.** The stream took only 0.65 cores, but beside it lookups stalled for 100 to 250 ms on cores that were two thirds busy. One such stall loses a rate.

I logged every job that took over 25 ms and every timer that was 20 ms late, beside each role's CPU by the quarter second. The runs had two or three server cores on a busy machine, and 2^24 hashes in a million contexts.

| Found | Change |
|---|---|
| All three members compacted their table at once, and took a core for 1.5 s. Three runs of five had refusals at that point. | While the log is quiet, compactions write 8 MiB a second. The pause is in the file system that Pebble is given. |
| A worker took an advertisement of a million hashes as fast as it could, and was done before a report of slow lookups came. | While there are lookups, its limit starts at 240,000 hashes a second after each pause. |
| The replicas of a shard all flushed and merged 3 s after their last change. | Each draws its own time, from 2 to 4 s. |
| The gap after a large advertisement counted as idle, so the store was rewritten for every 64th that it grew, not every 16th. Merges were 0.22 of the 0.5 cores in a profile of 12 nodes. | A store is idle only after 15 s, unless a load has just ended and there are no lookups. |
| Scrubs took 0.025 cores in the catalog, and about 0.1 on 12 nodes and 2 fronts. | A quarter of the rate. |
| From the code, not the log: a merge held the writers' lock through three syncs, so a write, and the lookups in doubt behind it, waited for the disk. | A second lock covers the manifest. |

`stream` went from 0.65 cores to 0.42 with [the catalog's changes](slow-load.md) alone, in single runs of 60 s.

I first exempted every node without lookups from the 15 s. Such a node also merges without rest, so it rewrote itself in each gap: a run of 120 s took 0.90 cores, 0.47 of them in nodes.
With the exemption only for the end of a load, 2^23 hashes took 0.40 cores against 0.67, one run of 55 s each.

**I could not show each change's gain apart.** With and without the slow start, in turn on copies of one folder, 113,000 and 129,000 lookups were slow against 196,000 and 46,000. The compactions and the lab's own collector drowned it.
With all of them, and a lab that no longer collects, 12 nodes on three cores held 10,000 lookups a second for 70 s with a worst one-second p99 of 26 ms. Minutes before, with the lab on one core, it had been 106 ms.

The slow start has a price. A million hashes are acknowledged after about 3 s and not 0.6, in more rounds, and a worker reads a context's file of keys once for each step.

## Refusals that lasted through a replay

[Earlier runs](yielding.md) had refusals from the first step of a replay to the last, with the throttle on. The throttle counts lookups that took over 30 ms.
But an overloaded node refuses whatever has waited 10 to 20 ms, so the lookups that it answers stay quick, and those that it refuses were not counted. The worse the overload, the less the workers heard of it.
Lookups that queue while a node sheds now count as slow. I found this by reading the code after a run with 500,000 refusals, in which the seconds with the most refusals had few slow answers.

That run would still have had refusals. At its floor a worker applies 2,000 small advertisements a second, which took over a core of the two.

Under a limit, steps of small advertisements are now a sixth as large, since every member applies one at the same moment. In two pairs of runs the worst one-second p99 while applying was 25 and 52 ms against 40 and 25, so that too is unproven.

## `fresh` and `far-chain`

Both misses were the lab's, which plays the publishers and had filled its cores. With the same product and a lab that kept up, at full size, `fresh` had a p99 of 0.24 s and `far-chain` took 1.13 round trips.
On three busy cores they were 0.60 s and 1.17. The failures alone make 1.02.
