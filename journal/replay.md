# Replay: 34 s, against a target of 30

`replay` is one chain of 100,000 ten-hash advertisements, its workers killed half way, at half the held rate. **It is still missed, by about 4 s.**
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
That is also when p99 suffers. Each run's worst second, 74 to 96 ms, came just after the restart, when both workers also ask 420 publishers for their heads.

Not built, with estimated gains: reusing the walk's verdicts when applying (1.4 s), and fetching and sealing entries during the walk (1.5 s, less what it slows the walk).
Serving the lab's chains with fasthttp or from another process was not tried, since it would not help with any real publisher.
