# Ingestion yields to lookups

**Partly superseded:** an advertisement's charge, and when a lookup is slow, by [loading-limits](loading-limits.md).

**Problem.** Applying a long chain took every spare core, and lookups passed 40 ms. [Lowering the workers' priority](replay.md#holding-the-rate) cured that and starved ingestion.

**Kept: workers limit what they send by the share of slow lookups that nodes report, down to 120,000 hashes a second each.
It does what it is told in tests, but these runs do not show that it holds a rate which would otherwise be lost.**

The limit is at the worker because that is where all the work starts. Holding steps at the leader would have been less code, but it turns them away after 5 s, and the worker would fetch and seal them again.
The share is that of the whole cluster: of a thousand nodes, some one is always slow.

## Runs

`replay` with 40,000 advertisements, all servers on two cores and the generator on two, 8 gateways and 500 apps. The machine's load average was 30 to 180. No answer was wrong.

| Lookups a second | Limit | Seconds | Worst 10 s p99, ms |
|---|---|---|---|
| 35,000 | None | 15.7, 16.8 | 40, 36 |
| | Halve at any report with 1% over 10 ms (db5ad79) | 48.0 | 27 |
| | The same at 20 ms | 37.9, 33.6 | 36, 56 |
| 50,000 | None | 27.4 | 65 |
| | At 20 ms | 38.6 | 45 |
| 35,000, later, on a slower machine | None | 31.9, 34.1, 33.0 | refusals, refusals, 61 |
| | Kept: at 30 ms, once it has added up | 37.3, 39.1, 35.8 | refusals, refusals, 68 |

I expected 10 ms to be a safe early warning. It kept ingestion at its floor, because stalls of that length came with or without it, and one stall halved the limit twice. Now slow lookups beyond 1% must add up to 30 ms' worth of all before the limit falls.
A walk is charged less than it costs, since p99 was 5 to 23 ms in most seconds of an unlimited walk, and 23 to 55 while applying.

At full length and 20,000 lookups a second, no run held the rate or met 60 s: 83, 104 and 111 s with the limit, and 87 and 135 without. The walk alone took 38 to 91 s, and as long without the limit as with it.
Each of its round trips wakes several threads, on cores that eight servers keep busy. On idle cores the whole replay takes 21 s. Two cores are too few to judge a target that is set for six.

The fault scenario `churn`, with 200,000 advertisements on four cores, ran once each way. With the limit it took 123 s, and p99 was 47 ms at worst and 31 in the worst window. Without, it took 147 s, at 115 and 63 ms.

## Where the time goes

100,000 advertisements, no kill, hardly any lookups, three server cores: the walk took 15.2 s and applying 6.2 s. Of the first 18 s:

| | CPU |
|---|---|
| The worker | 17.0 s: signatures 5.4, system calls 2.8, waking threads 2.1 |
| The leader | 5.1 s: verdicts 1.6, applying 1.3. Pebble's point reads are 1.9 of it. |
| Each follower | 2.8 s |

Nothing stood out but the signatures, which must be checked. `stream` took 0.42 cores before [repeats were dropped at the worker](repeats-at-the-worker.md), with 8 million hashes in half a million contexts: nodes 0.20, catalog 0.17, workers 0.06.
The one member's profile that I read had 30% in Pebble's compactions and 16% in its scrub. The 2.7 cores once seen a minute after a load did not show here, where the lab first waits for the cluster to settle.
