# Replay: the 30 s are missed

**Partly superseded:** polling is gone, see [untidy-publishers](untidy-publishers.md). [yielding](yielding.md) has the pace that was wanted.

`replay` is one chain of 100,000 ten-hash advertisements, its workers killed half way, at half the held rate. **The time is still missed.**
It took 34 s at best ([the runs](first-benchmarks.md#on-quiet-machines)), and where all roles share cores lookups suffer for it. [Lowering the workers' priority](#holding-the-rate) cured that and starved ingestion, so we took it out again.
All of the gain is in the product: the lab's publisher is unchanged, and it already signed its blocks before the clock starts.

| Full size, `--rate 450000`, a 32-core machine that ran nothing else, 6 server cores | First acknowledged | Half | All | Worst 10 s p99 |
|---|---|---|---|---|
| Before (8b24e08), one run (a) | 51.9 s | 60.8 s | 76.6 s | refusals: not held |
| After (f560eb6) (a) | 29.4 | 34.8 | 39.6 | 47 ms: not held |
| After | 24.2 | 28.9 | 34.0 | 41 ms: not held |
| After | 24.6 | 29.5 | 34.6 | 27 ms: held |

(a) The machine's host kept its cores waiting, 52 and 14 s in all, against 0.4 s in the other two. An older commit took 53 s on such a machine, so 77 flatters the gain.
The rate was given, not searched for. A search on that kind of machine shortly before held 379,000, so these runs may have had more load than the benchmark asks for.

On 4 server cores and 4 for the generator of a busy machine (8 million hashes, `--rate 100000`), one pair back to back took 62.2 and 33.2 s.
Behind go-libipni's own publisher, on an idle cluster with no kill, 20,000 advertisements took 6.0, 7.3 and 6.6 s before, and 5.2, 4.8 and 4.9 s after.

## The walk

I expected decoding or the spool on the critical path. Timing each request showed neither: about 30 µs passed between an answer and the next request,
and the rest was waiting. Over half of the median wait was the worker's own thread going to sleep and being woken, on a busy virtual machine.

| How the worker waits, on the 4 + 4 cores | Median from request to answer | To the first acknowledgement, for each advertisement |
|---|---|---|
| Sleeps in Go's poller | 141 to 144 µs | 302 µs |
| Verifies the last advertisement, then sleeps | 96 to 114 | 298 |
| Polls for up to 1 ms | 65 to 69 | 195 |
| **Verifies, then polls** (kept, for up to 0.5 ms) | 68 to 78 | 157 to 178; 168 to 234 as committed |

In a smaller world, whose stream is heavier, sleeping took 447 µs, sleeping in `poll(2)` on the walker's own thread 536, polling with `sched_yield` 310, and plain polling 263.
These were throwaway builds, one run each unless a range is given, and the machine's other load moved them by a fifth.

I had hoped that verifying alone, which is useful work and takes about as long as a near publisher does, would do. It did not: half of the answers are later than that.
Polling costs about 40 µs of CPU an advertisement. One goroutine of a worker polls at a time, and after vain polls it sits out up to 255 requests, so a distant publisher costs 2 µs a request and gains nothing.

## After the walk

| Found | Change | Measured |
|---|---|---|
| Applying waited for the ledger's verdicts two fifths of the time, since a query waits for earlier steps | Ask three segments ahead (32cd160) | Not apart from the rest |
| Pebble's `Get` does not use the last level's filter, and most of the ledger's reads are for absent keys | One iterator that does (52dbbb0) | On the table alone, a miss took 4.2 µs and now 2.0 at 100,000 advertisements; 15.6 and 5.4 at a million. A lone hit rose from 15 to 20. |
| A restarted worker fetched and verified the rest again: 3.3 s for 28,000, even from waypoints | It copies the spool of the process before it (4dc61db) | From the kill to the end, 8.9 to 11.5 s became 5.2 to 6.2 |

The spool is trusted only if the ledger's last step is that of the follower which wrote it, the ledger's head is the spool's, and the ledger's cursor is in it.
The head matters because spools are never synced: a power cut could bring back the spool of a branch that has been left. A successor on another machine still uses waypoints.

## What is left

Lookups and the stream take 4.3 of the 6 cores even at half the held rate. These profiles are from the 4 + 4 cores, which were as full.

| The walking goroutine, over 5 s | | Applying, over 3 s | CPU |
|---|---|---|---|
| Verifying, while the publisher works | 1.65 s | Leader: verdicts | 0.67 s |
| Polling | 0.91 | Three members: the ledger, a third to a half of it Pebble reads | about 0.7 each |
| HTTP, hashing and decoding | 1.3 | Worker: fetching entries | 0.76 |
| Asleep, or waiting for a core | 1.15 | Worker: the rest | 0.8 |

So the walk, 24 s, is the publisher's answer and the wait for a core. The 10 s after it are bound by CPU: roughly 190 µs an advertisement on the 1.7 cores that are free.
That is also when p99 suffered. Each run's worst second, 74 to 96 ms, came just after the restart.

## Holding the rate

All figures from here on are from 4 server cores and 4 for the generator, 8 million hashes on tmpfs, and builds with throwaway timers.
The machine's other cores were busy, and the same build's walk varied by a third. A search held 238,000 lookups a second.

I suspected the restart, when both workers ask 420 publishers for their heads. That was wrong: p99 rose with the first step applied, before any kill, and stayed high to the end.
Applying ran as fast as it could, and left the cores under 6% idle. Every process then waited for the kernel, and whatever needs several threads in turn suffered most:

| On one node, or in the catalog | During the walk | During applying |
|---|---|---|
| Requests in doubt, each second | 2 to 42 | 120 to 280 |
| Their mean wait, by the second | 2 to 8 ms | 15 to 50 ms |
| The slowest question to the leader | 20 ms | 64 ms |
| Longest pause for the collector: catalog; node | not measured | 32 ms; 16 ms |

| 40,000 advertisements at 100,000 lookups a second | Worst one-second p99 while applying, by run | Applying took |
|---|---|---|
| All at one priority | 74 ms, 92 ms, refusals, refusals | 5.9 to 10.5 s |
| Workers as `SCHED_BATCH` | 37, 68, 82 | 5.5 to 7.1 |
| Nodes and catalog with time slices of 0.5 ms | refusals | 9.9 |
| `GOMAXPROCS` 2 for workers, 10 for the catalog | 197 | 7.8 |
| Workers at nice 4 or 5 (four runs also tried a cheaper walk) | 25, 32, 42, 74, 106, refusals | 9.6 to 11.8 |
| Workers at nice 10 (9a95b93) | 18, 26, 34 | 11.8 to 14.1 |

Changing who goes first did not help, and changing the shares did. The catalog does most of the work, but it also answers lookups in doubt, so it keeps its priority: the worker feeds it, and slowing the worker slows both.

| 100,000 advertisements, one run each | Walk | Applying | All | Worst 10 s p99 |
|---|---|---|---|---|
| Before, 119,000 lookups a second | 31.6 s | 18.1 s | 49.7 s | refusals in 14 of its seconds: not held |
| After | 30.9 | 31.2 | 62.1 | 27 ms: held |
| After, 1,000 lookups a second | 20.2 | 11.8 | 32.0 | 8 ms |

[An earlier entry](stock-requests.md) left this out for fear of starving ingestion. At the highest held rate the whole stream was still acknowledged in time (218,000 a second, one step of the search below 238,000).
The p99 of `fresh` was 0.40 s with its rate held, against 0.64 s and not held. On a machine that other work fills, though, a worker's thread gets only a tenth of another's share.

**That fear was right.** With six fault labs filling 12 cores, `kill-worker` left two chains unacknowledged for 60 s and failed. Side by side on full cores, the longest acknowledgement was 10.1 s at nice 10 and 3.8 s at nice 0.
A chain of 9,000 advertisements had nothing acknowledged after 60 s, against a start after 26 s. Ingestion must not stall by default, so the priority is gone. What is wanted is a pace that follows the nodes' latency, as repair's does. It is not built.

## Why the time stays missed

| CPU for each advertisement, with hardly any lookups; the stream's share is included | Walk | Applying |
|---|---|---|
| Workers | 246 µs | 116 µs |
| Catalog, three members | 125 | 229 |

That is 72 core-seconds on this machine, where a signature took about 85 µs. At half the held rate the nodes take 2.6 of the 4 cores, since fewer lookups make smaller batches. The 1.4 that remain need 51 s.
So overlapping the two phases cannot help: only less work can, and the profile is flat.

| Share of | |
|---|---|
| The walking goroutine | Verifying 48% (Ed25519 41), polling 17, socket calls 12, decoding 7. All of net/http and the rest is 16. |
| Fetching entries | System calls 28%, decoding 10, hashing 5, and most of the rest net/http, contexts and timers |
| A member's applying | Pebble's reads 27% and writes 17, sealing the context's record 18 |

**The lab's share** is the wait for its publisher beyond the time that verifying takes: at most 55 of 217 µs an advertisement with hardly any lookups, and 68 of 277 under load, where it includes waits for a core. The rest is the product's.
The lab is unchanged.

| Tried or weighed | Why not |
|---|---|
| Faster signatures, from a table for the provider's key | As a bound I skipped two verifications in three. The walk took 14.8 s against 14.1: the worker polled for longer instead. |
| Serving the lab's chains with fasthttp | 11.0 and 14.2 s, and 12.4 with the skipping too, which is within the noise. Real publishers use net/http. |
| Fetching and sealing entries during the walk | Not built. It moves work to a phase that has no spare core either. |
| Reusing the walk's verdicts when applying | Not built: an estimated 1.4 s, and a link that comes again later in the same backlog would be fetched again. |
| A cheaper restart | From the kill to ready takes 0.1 to 0.3 s. |

None of this matters much to a real provider. **Between separate machines, with a round trip of 1 to 2 ms, the same chain took over 200 s.**
Each advertisement names the one before it, so the protocol allows one for each round trip.
