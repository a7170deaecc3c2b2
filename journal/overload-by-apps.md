# An overload by apps, and bad neighbours

## The problem

At three times the rate that apps hold, almost nothing was answered in time. [We had put that down](read-path-profiles.md#overload) to a refusal costing half an answer, so that refusals alone fill the cores. That was only part of it. In each second of such a run, 16,000 lookups were still **answered, all too late.**

A crowd is refused only while about 64 requests wait, since refusing fewer frees nothing. But a backlog sits in the sockets, and comes into the queue in parts of 100 or so. The last 64 of every part were served. That took what the refusals left of the cores, so the backlog never drained.

## What was tried

1. Once a crowd is being refused, all its late jobs are. Only those that wait with many others begin or prolong that.
2. It ends 1.5 s after the last of those, in place of 250 ms. Apps that wait for one node send nothing to the others, which then stopped refusing, and let a new backlog grow for 1.5 s. **This was taken out again.** The simulation holds that a backlog which follows a lull of half a second is served, and caught it refusing one. 1237b4f has it.

Three cold nodes on 2 cores of a very busy machine, with 2^23 hashes. Cells are timely answers as a share of the given rate, and in brackets the percent of the rest that was refused within 100 ms after the first 2 s. Each is one run. No answer was wrong.

| Given rate, and seconds | Build | Twice | Three times |
|---|---|---|---|
| 17,100, which that first build held; 8 | [The loops](idle-connections.md) alone | 0.65 (53) | 0.02 (0) |
| | Both changes | 1.01 (84) | 0.73 (41) |
| 15,000; 10 | f9691e9 | 0.28 (55) | 0.02 (3) |
| | **1237b4f with only the first, as kept** | 0.77 (42) | 1.20 (54) |
| | With 460 ms | 0.78 (65) | 1.26 (50) |
| | 1237b4f | 1.04 (85) | 1.10 (71) |
| | The same with browsers | 0.86 (62) | 0.66 (94) |

Gateways that offered 270,000 a second got 131,000 in time, and 77% of the rest was refused promptly. The generator did not keep up. They had held 40,000 and lost 120,000 narrowly, so that is probably over 0.9 of their held rate, which we did not find.

**The shares are met, and 99% of prompt refusals is not.** With both changes, from the fifth second on under 30 answers a second were late. Nothing is refused for the first 1.5 s, and what has gathered by then takes up to 2 s more to refuse. Refusing sooner would refuse the burst after a reader's pause too: with one request on each connection, the two look alike for a second.

## Readers that ask again at once

4,500 connections that repeat a refused request without waiting keep each other late at a one-core front. They got 22 answers a second, and 620 from f9691e9, where the core could give 30,000 late ones. With 1,500 they got 13,300 and 23,000 refusals, where f9691e9 gave 21,100 late answers and refused none. So **such readers are now worse off.**

Serving the last of each part again after 6 s of lateness gave 87, since the queue then holds them all, and was dropped. Stopping the refusals for good would leave a passing flood's backlog standing for ever.

## Neighbours

**The p99 of 40 ms is still missed.** With 12,000 honest lookups a second, 1237b4f had 94 ms and f9691e9 98, with none refused. At 16,000, on a machine with a load average of over 1,000, one run refused 0.2%.

Readers of the deepest bucket took a third of the nodes' CPU, so we let the slots for large work rest while lookups wait. One run changed the rule every 5 s:

| Large work is held to | Median of the seconds' p99, ms |
|---|---|
| No limit | 75 |
| An eighth of a core | 64 |
| A 32nd | 149 |

That shows no gain, and it was dropped. Each node still collected every 5 to 15 s, with 150 to 220 MB live, and marked for 200 to 600 ms. Large answers now reuse their memory, in the backlog and in a long bucket's shared reading. We did not measure that by itself, or find what is live.
