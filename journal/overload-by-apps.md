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

## The floor under a refusal

A one-core front that did nothing else refused 55,000 to 75,000 requests a second, and answered 32,000. Most of a refusal's 15 µs is the kernel's, and no function of ours takes over 1%. Three nodes on two shared cores took 22 µs. So those cores refuse about 80,000 a second, and three times a held rate of 26,000 leaves nothing for answers, whatever the queue does. **The better the held rate, the lower that share.**

One quick `overload` on a busy machine found held rates of 20,300 for apps and 17,000 for browsers. Twice and three times those gave 0.69 and 0.10 for apps, and 1.21 and 0.62 for browsers, with the first version of the rule below. In no run of apps was over 92% of the rest refused promptly. Gateways held 269,000, and the generator could not offer three times that.

Nor can 99% be refused promptly after 2 s. At twice that rate the backlog of the first 1.5 s is about 30,000 lookups, and what the refusals leave of the cores clears it in another second or two.

Gateways' refusals are cheap, but in one run on one core a sixth of their answers took over 40 ms. A lookup may wait 20 in the queue, and as long again in the gateway, which has room for one request. A throwaway build refused their jobs after 7 ms while it was refusing any. In the one valid run, 97% of the rest was refused promptly, and 1.7 times the given rate was timely. We did not keep it, since the simulation holds that no job is refused before it is late.

## Readers that ask again at once

4,500 connections that repeat a refused request without waiting keep each other late at a one-core front. A round of refusals alone takes 70 ms. They got 0 to 22 answers a second, and 620 from f9691e9, where the core could give 30,000 late ones.

| Option | |
|---|---|
| Serve the last of each part again after 6 s of lateness | 87 a second, since the queue then holds them all |
| Stop refusing for good | Not built. A passing flood's backlog would stand for ever. |
| Hold a repeated request back, or its refusal | Not built. A pool of connections that is working off its own backlog repeats at once too, and would never catch up. |
| Serve one in 64 while refusals are futile, and double that every 1.5 s (commit 153296a1) | 760 a second after 3 s, and 15,000 to 23,000 from the tenth on. But at three times the held rate, a backlog that had not drained in 5 s never did. Timely answers were 0.10 and 0.04 of that rate, against 0.81 and 0.54 without the rule. |
| **The same, doubling only after 30 s** | About 900 a second after 3 s, and 19,000 after 40. At three times the held rate, 0.21 and 0.90. |

Time is all that tells such a crowd from a backlog, which is why the share stays small for long. At first refusals counted as futile only while almost nothing was timely. But 1,500 connections then settled at 4,000 timely answers and 57,000 refusals a second, so quick repetitions now count too. That second rule has a unit test, and was not seen at work: in the one run since, the front served all of 1,800 connections late, and refused none.

Only lone lookups are spared. A gateway's request is refused for a hundredth of what it costs to answer, and serving late ones would make all late.

## Neighbours

With 12,000 honest lookups a second, 1237b4f had a p99 of 94 ms and f9691e9 98. These runs of `neighbours --quick --rate 32000`, and so of 16,000 a second, were in turn on 2 cores of a busy machine. 4dd67435 has the changes below, and also raises the nodes' priority.

| | f9691e9 | 4dd67435 |
|---|---|---|
| Others' p99, ms | 68; 3,895 were not answered; 148 | 37; **47**; 37, with all answered |
| In the deep bucket | 131; not answered; 188 | 156; 250; 129 |

So **40 ms was met in two runs of three,** and not at the standard size.

**The deep bucket.** Its honest readers had a p99 of 590 to 1,900 ms, against 176 at f9691e9. Its answer was remembered, but each lookup first scanned the bucket to learn that it was long. That used to fail at once, by the size of the blocks. With records beside the entries it read a megabyte, in pieces that each began the scan again. Looking for the remembered answer first gave 100 ms. What is left is the first reading, now of 24 MB, and each one after a change. Its pieces now grow to 1 MiB, which took that second's p99 from 620 to 870 ms down to 230, in runs of unlike sizes.

**The heap.** Of 194 MB that were live after 35 s, no part was a leak.

| | MB |
|---|---|
| Reused buffers of scans and large answers | about 55 |
| TLS and the rest of 4,500 connections | about 40 |
| Answers that wait for readers who do not read | 29 |
| Their requests of 1,024 lookups | 17 |
| The store's filter, tables and the rest | about 50 |

A collection took 40 ms of CPU, spread over 150. The node made 34 MB of garbage a second, and the largest part, a sixth, was those requests. They are now reused.

**The tail.** We took `perf`'s samples of both cores for each stretch of over 22 ms in which a node answered almost nothing. In those the node itself ran for under a third of the time. It was waiting for the catalog, the workers and the other nodes. So the neighbours matter by taking the idle time, which is all that evens out the kernel's sharing.

| Change | By itself |
|---|---|
| Large work rests while lookups wait, down to a 16th of the cores | Side by side on an idle machine at 18,000 a second, the median second's p99 was about 55, 54 and 48 ms against 59, 84 and 57. The cores were 92% busy against 96%. The price is that the deep bucket's greedy readers get 40% as many answers. An earlier try on a busy machine had shown no gain. |
| The queue of spare work is swept every 250 ms, not 20 | With a thousand waiting, that had taken 1% of a core in each node, under the queue's lock. |
