# Long chains, and many at once

All figures are from one 32-core AMD EPYC that was running other work, so wall times vary by a factor of two between runs. Pairs were run back to back.

This is the first design. [replay.md](replay.md) has what changed since: how the walk waits, and a spool that outlives a crash.

## The walk is the cost

An advertisement names only the one before it, and none may be applied before the oldest. So a new chain costs one round trip for each advertisement before anything shows. We guessed 100 µs on loopback. It was 225 µs with net/http and 160 µs with our own transport ([fetching.md](fetching.md)), and about 280 µs while the same six cores also served lookups and 80,000 hashes a second.

Everything else is kept off that path: signatures are checked, and the ledger is asked, for 256 advertisements at a time in the background. Entries are fetched 16 at a time afterwards.

`replay` at full size took 40.9 s against a target of 30. Half was acknowledged after 34.1 s, about 28 s of it the first walk. The restart and the other half took 6.8 s. Spooling sealed entries during the walk could hide perhaps 5 s more (an estimate), and was not built: the walk would still fill the target by itself.

## After a crash

| 50,000 ten-hash advertisements, workers killed half way | From the kill to the last acknowledgement |
|---|---|
| The new worker walks again (10b556f) | 8.2 s |
| It walks from waypoints, 8 stretches at once (7fff167) | 2.9 s |

A walk already commits the CIDs that it finds, for status. Keeping one in 256 of them in order costs nearly nothing, and lets a successor fetch in parallel. They are only guesses, so a wrong one costs a fetch and nothing else.

We did not keep the spool across restarts, because the successor is usually another machine. We did not put the verified advertisements in the ledger either: that is six times the bytes, three times over, chosen by strangers.

## Memory

One chain of a million advertisements went through a worker whose resident memory peaked at 69 MiB, with 238 MB of spool. That was before the ballast below, which we guessed would make it about 120 MiB.

Measured again with the ballast (`bench replay --quick --ads 1000000 --rate 1000 --cores 4`, reading `VmHWM` twice a second), the worker that walked the chain and applied half peaked at 143 MiB, and the one that took over at no more than 141. The first had reached its peak in the base load of 420 chains, where its fellow reached 159. The chain took 548 s, and no answer was wrong.

Many chains are the harder case, since each may hold blocks, plaintext and sealed steps.

| 420 chains announced at once, 31 million hashes, two workers | Peak of each worker | CPU of both | Wall |
|---|---|---|---|
| Every chain works at once | 540 and 565 MiB | 39.6 s | 24 s |
| 16 turns | 327 and 349 MiB | 28.4 s | 33 s |

The wall times were taken at a load average near 90, and we do not know how much of their difference is real. On reserved cores, with turns, six server cores took 1.3 million hashes a second. Turns stay because the first row has no bound: behind a stalled catalog, 210 chains would each hold four steps.

We first planned a budget of bytes. But a block's size is unknown until it has arrived, and chains that each hold half a step and wait for budget deadlock. A turn is simpler, and has one weakness: a publisher that hangs would keep it. So a fetch that takes over 200 ms gives the turn back and commits what came before it, and that publisher's next fetch starts without one. What a chain holds between turns, its blocks in flight and two segments of advertisements, is bounded for each chain and not in total.

## The worker's CPU

| Change | Before | After |
|---|---|---|
| Sealing a `compact` run of 16,384: reused buffers, and buckets by first bits in place of a comparison sort | 615 to 627 ns a hash | 455 to 578, now with the copy of the hashes |
| The same, `ipni` | 2,157 to 2,264 | 1,900 to 1,973 |
| 48 MiB of ballast; the second half of 40,000 advertisements, after a kill | 10.8 s of CPU | 6.7 s |

The ballast gained more than the profile promised, which showed the collector at 8%. Our guess is that the rest was threads being woken and stopped for its many cycles. It is one pair of runs.

`ingest` (10 million distinct hashes) measured 3.84 CPU seconds a million: 0.93 in workers, 0.87 in the catalog and 2.04 in nodes. That was before the ballast. `fresh --quick` had a p99 of 0.175 s.

A later profile of the same load, on 5 cores, had the workers at 0.81 of 3.52 CPU seconds a million, so a million entries a second take less than one core of a worker.
Of a worker's time, 51% was the two SHA-256 digests of each entry, 15% sorting, 13% fetching and scanning, and 2% serving status. Queries of all kinds were 4% of the leader's.
Nothing was changed. Keeping each entry's bucket while sorting gained nothing (396 to 412 ns a hash before, 393 to 442 after). Starting the second hash from the salt's saved state
took it from 156 to 87 ns, but that is 2% of ingestion, for a second copy of the code that readers must agree with.
