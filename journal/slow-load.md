# Why loading had become slower

**Partly superseded:** what a chain may have unpublished and in flight, by [loading-limits](loading-limits.md).

**Problem.** The standard data took 592 s to load and settle, against 372 s with 92966d8, and long chains walked at 500 to 1,900 advertisements a second.

All runs here had four server cores and one for the lab, on a machine whose other 27 cores were busy. The same build's CPU time varied by a tenth.

## Most of it was settling

I expected the walk, since our own HTTP transport had been removed. A timeline of CPU by process, for 2^24 hashes in a million contexts, showed something else.
The last advertisement was acknowledged after 320 s. The lab then waited its full five minutes for the writes to end, and they never did:

1. A minute after a load the catalog starts a [sweep](forgetting.md) of its rows. A million take eight minutes.
2. Each step of it writes one row, and a member flushed its table every 5 s if anything had been written.
3. The table's keys are random, so every second flush made Pebble rewrite a level of 64 MB.

The sweep's empty rounds also kept nodes from counting as idle, so their last merges came 80 s late.

| Change | |
|---|---|
| The table is flushed every 5 s only while that frees half a segment of the log, and otherwise once a minute | A restart applies at most a minute or 16 MiB again |
| The sweep takes a step every 4 s, and twice a second only while advertisements come quickly | I first tied its pace to the rows changed since the pass began. After a load that is all of them, so it would never have slowed. |
| Empty rounds do not count as changes, and a node with no lookups merges without rest | |

On the same folder, with the sweep still running, the lab then settled in 8 s.

## The rest was a quarter more CPU

`bench ingest`, 2^23 hashes in 125,000 contexts, in CPU seconds per million hashes:

| Build | Catalog | Workers | Nodes | Seconds to the last acknowledgement |
|---|---|---|---|---|
| 92966d8 | 2.43 | 2.57 | 2.47 | 30.1 |
| 899cafe, next | 3.23 | 3.20 | 2.83 | 37.6 |
| Later, in turn: 92966d8 | 2.69, 2.87 | 2.86, 2.97 | 2.68, 2.56 | 33.5, 35.3 |
| 5012fa5 | 2.96, 3.05 | 3.09, 3.14 | 2.40, 2.56 | 34.9, 36.1 |

At twice that size, in turn, 3b2014d took 87.6 and 79.8 s to the last acknowledgement and 92966d8 76.4 and 78.6. With start and settling they took 137 and 132 s, against 138 and 141.

The profile is flat, and the new work is real: classes, history, the test for close hashes, and the workers' files of keys. These paid for most of it:

- A verdict read an advertisement's mark twice.
- One Pebble iterator served reads of three kinds of row in turn, and reopened its files for each. Each kind now has its own.
- A node merged the sorted runs of a write pairwise. With 4,000 runs of 140 that took 125 ns a row, and dealing the rows into cells takes 48. With two runs dealing is twice as slow, so up to 16 are still merged.

Left alone: signatures (18% of a worker), Pebble's point reads (30% of a member at a million contexts) and the nodes' Bloom filter (12%, all cache misses).

## The walk

On one core the lab signs 32 chains at once and serves them from the same scheduler, and the servers then sat idle for a third of the time. That slows every build alike.

`replay` beside lookups, timed inside each request, in µs:

| To write the request | Until the lab's handler runs | Until the worker has the first byte | To hand it back and decode |
|---|---|---|---|
| 40 to 65 | 120 to 180 | 100 to 160 | 80 to 120 |

When the machine's load average was 70, the two waits together were 420 to 830. So a walk is two threads being woken on busy cores, and its mean is set by the 1% that take milliseconds.

I switched between four ways every 250 requests of one walk, so that they met the same noise. Means in µs, for four stretches of 10,000:

| net/http | Requests on the walker's own goroutine | net/http, with time slices of 0.1 ms | Both |
|---|---|---|---|
| 646, 741, 856, 745 | 619, 519, 628, 721 | 764, 620, 874, 908 | 579, 531, 620, 595 |

Our own transport would save a sixth, 0.12 ms, which no publisher on another machine would notice. It stays out.

## One large chain

On 72 machines one chain had been held to 1.0 to 1.8 million hashes a second. The suspect was the 16 MiB that it could have unpublished.
I put 36 nodes on five cores, delayed every reply of the catalog's members by 100 ms, and loaded one provider:

| Hashes a second, one run each | 8 million | 17 million | Cores in use |
|---|---|---|---|
| 16 MiB | 625,000 | 637,000 | 2.5 |
| **Three times what is still free, so 48 MiB** | 836,000 | 882,000 | 3.3 |
| The same, with 12 steps in flight and not 4 | | 982,000 | 3.5 |

So the suspect was right. The lab's proxies shared the cores, which now come close to being the limit, so this does not show how far separate machines will go.

The rule is the dynamic threshold of switch buffers: two large chains get 27 MiB each, and room is left for a third. The cap of 4 MiB for each group stays, and it is what bounds another provider's wait.
More steps in flight were not kept. Where nodes are paced by their merges, the leader would hold them past its 5 s and turn them away.

Walking 85,000 advertisements at 2 to 6 ms takes 3 to 9 minutes, and nothing on our side can change that.
