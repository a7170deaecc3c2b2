# What ingestion's CPU goes to

The standard stream took 0.6 cores, a quarter of the two that the cold benchmarks have. `replay` needed about 80 core-seconds. The stream now takes a quarter less and a small advertisement a sixth less. **`replay` still misses its 75 s.**

All runs had two server cores of a busy virtual machine, `--quick` data, and 0a64174 as the old build. One build's CPU varied by half from minute to minute. So two builds ran side by side, on two pairs of cores. Those can differ by a fifth too, which the nodes' CPU shows.

## The floors

| Work | Floor | Measured before |
|---|---|---|
| The stream's hashes: two SHA-256s, decoding, sorting and filtering | 0.8 µs each, or 0.06 cores | Workers: 0.19 |
| The stream's 18 advertisements a second: two entries each, synced and applied three times | About 0.03 cores | Catalog: 0.37 |
| A small advertisement in the worker: an Ed25519 check of 75 µs and two requests | About 150 µs | 350 to 410 |
| The same in three members: two misses, three writes and a sealed record each | About 120 µs | 450 to 550 |

We expected hashing, the collector or the polling of 420 publishers. The collector ran once in ten seconds, and no block is fetched twice. The catalog spent 20 ms on each of the stream's advertisements.
It was waking up. The leader got 870 messages a second and each follower 260, and each message passed through three goroutines. Go's monitor thread, which its own profiles leave out, took another 18%: an ordinary system call wakes it, and it then polls.
`GOMAXPROCS=1` alone took the stream from 0.73 to 0.49, in turn, which told us where to look.

## What each change gained

| Change | By itself |
|---|---|
| A status that is asked for again within 0.2 s waits for the next publication | The leader's messages fell from 870 to 740 a second. The lab polls every 5 ms and `publish` every 100. A provider that polls slowly gains nothing. |
| A query confirms the lead with the promptest majority. A follower does not answer news of a commit, and reports an announce with its next tick. | From 740 to 520, and a follower's replies from 265 to 140. With the first, 0.83 cores became 0.73. |
| Raw system calls for the mesh and for fetches | 0.52 to 0.47. They hide a read's order from the race detector, so its builds make ordinary ones. |
| An idle loop's event runs on the goroutine that brings it | Nothing: 0.45 and 0.46 |
| A sender writes a small message itself, up to 2,000 a second | With the last, 0.45 to 0.42. Without it, 0.52 against 0.47 and 0.48 for both. One woken thread costs nearly as much as two. |
| Plain HTTP on the caller's goroutine, since taken out | 20,000 advertisements: the walk took 6.2 s for 7.9, and the workers 5.2 CPU seconds for 7.0, on cores that were a tenth faster. HTTPS gains nothing. |

Leases and read index requests still ask every member, since lookups wait for them.

The last was a transport of our own, 210 lines that faced untrusted publishers and helped none that uses HTTPS. net/http is back. 0f993cb has it, as `internal/ingest/fetch/plain.go`, and so has the new build in the figures below.

| All together | Old | New |
|---|---|---|
| `stream`, cores | 0.67, 0.63, 0.62 | 0.50, 0.43, 0.50 |
| Of that, the catalog; the workers | 0.37 to 0.40; 0.18 to 0.20 | 0.24 to 0.29; 0.13 to 0.14 |
| Its median acknowledgement; its longest, in s | 0.12; 0.20 to 0.21 | 0.12; 0.25 to 0.26 |
| 30,000 small advertisements on an idle cluster: CPU seconds | 28.9, 35.1 | 24.3, 29.1 |
| Their seconds | 22.1, 26.0 | 19.2, 23.1 |

So an advertisement is now charged as 120 hashes, not 140. At 90, with half as many steps, it was no faster beside lookups, and their worst p99 was 102 ms against 44.
With net/http back, we estimate from the transport's row that applying costs 30 µs more, or 128 hashes. That was not measured, and the charge stays at 120, with which the published figures were taken.

## What failed

| Tried | Result |
|---|---|
| A cache of the rows that the applier last read or wrote | 2% of the catalog in the stream, and a few percent worse in a replay, whose reads mostly miss |
| Using a walk's verdicts again when applying, which saves one query in six | Nothing in the catalog, and 5% of the workers at most |
| Letting the catalog's and the workers' heaps grow fivefold | Nothing: 24.3 s and 25.5 against 23.6 and 26.4, on the same cores |
| Yielding to the network between signatures | Nothing. The worker has a second processor. |
| One processor for each member and worker, after all the above | 0.46 against 0.50. A compaction would then hold up leases. |

## Why `replay` is missed

100,000 advertisements took 89 s beside 7,000 lookups a second, with a worst 10 s p99 of 28 ms. That is one run, on 2^19 hashes, with the catalog and workers at a lower priority, [which they no longer have](cold-at-full-size.md#the-lower-priority-starved-ingestion-again). At equal priority, shorter runs did not hold the rate even at the throttle's floor.

The walk took 45 s of it. It is one round trip after another, 220 µs on an idle machine and 450 on these cores. Applying took 44 s, with the cores full. The two cannot overlap, since a chain is found newest first and applied oldest first.

| CPU while applying, without lookups | Share |
|---|---|
| Three members apply: Pebble's memtables 13, sealing a record 4, the check for close keys 2 | 30% |
| Fetching and sealing entries | 11 |
| The scheduler and the monitor thread | 13 |
| The collector | 7 |
| The leader's verdicts | 5 |
| The log's writes and syncs | 4 |
| Nodes, the mesh and the rest | 30 |

| Weighed | Would save, by the profiles |
|---|---|
| Holding a chain's last step until the next round is due, so that steps share a sync | 0.04 cores of the stream. The leader cannot tell such a step from one that has more behind it. |
| A Bloom filter of the whole table | A tenth of a replay, [as before](loading-limits.md#ten-million-contexts-at-3000-a-second) |
| A table of multiples for a provider's key | 35 µs an advertisement, for signature code of our own |

An idle cluster takes 0.1 cores, for heartbeats, leases and scrubs. That is now a fifth of the stream's figure.
