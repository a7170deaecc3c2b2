# An overload of lookups made nodes give up their leases, and slowed ingestion

Found by a model that did not write the code.

**How it showed.** `guards/overload-stalls-ingestion` gives three cold one-core nodes about four times what they can answer. In every run one gave up its lease, and 66,000 to 80,000 hashes a second were acknowledged.

**Cause.** An execution trace showed that the log took about 4% of the core. But its goroutines give the core up at every write, sync, read from the network and yield, and then waited 12 ms on average, and up to 110, behind those that serve lookups. So a round took 400 ms, and a provider may have only 4 MiB for each group unpublished. A flush has hundreds of such steps. It took over 2 s, while the next round waited for it. [The longer priority](../priority-in-bursts.md) was not the cause: without it, a run still lost a lease, at 85,000 a second.

**Fix.** In an overload, the goroutines that start lookups' work pause while the node has some of the log to fetch or store ([the rule](../../docs/read-path.md#overload)). A flush, and the search for repeats, stop yielding once that has cost them 100 ms.

| Tried, at a load average of 35 to 70 on 32 cores | Runs | Longest flush, s | Runs that lost a lease | Hashes a second |
|---|---|---|---|---|
| Only the queue's worker sleeps, half of the time | 5 | 2.9 | 5 | 79,000 to 89,000 |
| That worker yields until the core is idle | 4 | 5.8 | 4 | 69,000 to 84,000 |
| Only the limit on yields | 2 | 2.5 | 1 | 80,000 to 84,000 |
| That limit, and all pause for 15 ms | 2 | 1.8 | 0 | 82,000 to 92,000 |
| **That limit, and all pause for up to 100 ms** | 2 | 0.5 | 0 | 102,000 to 104,000 |

Holding back the worker alone failed because finished reads start further reads by themselves. The script times 2 million hashes from the announce to the last acknowledgement, so it shows less than the worker's limit of 120,000.

**Cost.** In that overload, about a tenth to a third fewer requests were answered each second, and a pause adds up to 100 ms to those that are. Nothing pauses without refusals.

**Tests.** The script, `TestJobsPauseOnlyWhileAnOverloadKeepsTheLogFromTheCore`, `TestANodeIsBehindWhileItsWorkOnTheLogDrags` and `TestABudgetEndsTheYieldsOnAFullCore`.
