# Real readers on separate machines

**Superseded:** the read path that it measures was replaced, see [one-hop](one-hop.md).

[Scale](../docs/scale.md) has the latest results and the machines. These are all the runs, in order. Each was made once, every answer was checked, and none was wrong.

## Twelve nodes

67 million hashes on 12 one-core nodes, behind two fronts of 4 cores, with 32 gateways or 10,000 apps and the stream, for 15 s a step.

| Build | Readers | Held | Not held |
|---|---|---|---|
| 454fa1d | Gateways | 200,000 a second, p99 22 ms | 400,000, p99 123 ms |
| With [buckets passed on unread](fronts.md) and a shorter pace | Gateways | 300,000, p99 30 ms | 400,000, p99 61 ms |
| The same | Apps | 20,000, p99 22 to 35 ms | 40,000, p99 121 ms |

At 92966d8, 36 such machines had held 8,000 apps' lookups a second. The fronts' machines were the limit here, and half of their CPU went to the kernel and the tunnels.

**The load stalled for a minute at a time,** which no run on one machine had shown. Workers kept 32 idle connections for a host, all 420 providers were on one host, and the rest were closed and used up the ports. On loopback the kernel reuses those. 1381b14 keeps the connections.

## Loading two billion hashes

4.24 billion advertised hashes in 1,571 s, against 31 minutes before, now with a million contexts and a third worker. The first nine minutes ran at 3.8 million a second. Then two chains of 85,000 advertisements were left. The slower had spent most of that time walking back, one round trip at a time, and then went at 1.0 to 1.2 million a second with its worker, the leader and the nodes mostly idle. We suspect the 16 MiB that one chain may have unpublished, and did not try more.

The workers' filter of repeats was off in all these runs: their disks had too little free space by its rule of the time.

## 250,000 lookups a second

| Run | Fronts | p50 | p99 | Over 40 ms | Refused |
|---|---|---|---|---|---|
| While still loading a million hashes a second, 2 × 15 s | 12 × 4 cores | 17, 18 ms | 84, 106 ms | 6% | 2,863 |
| With the stream, 2 × 20 s | 12 × 4 | 17 ms | 55, 58 ms | 3% | 2 |
| The 130 s before the first fault | 12 × 4 | | 48 to 59 ms in a usual second | 4.3% | 0 |
| The 100 s before the first fault, with one node copying | 10 × 8 | | 44 to 51 ms in a usual second | 2.8% | 0 |

The first two have a spike at the start of each step, which we put down to our own script starting Python on every one-core node.

**We guessed that the fronts were the limit,** because from outside the small ones were 97% busy. Larger ones took them off the list of busiest machines and gained about 5 ms. What is left, as far as we can tell, is the sum of many waits:

- **Lookups share few messages.** A gateway has 600 lookups a second for each front, and a front 70 apps' lookups a second for each node. A node got about 900 messages a second for 3,500 lookups. Its process took a third of its core, and the kernel and tunnel nearly as much again.
- **Holds grow with jitter.** The pace follows a target's delay over its quickest, and these machines are uneven, so both hops probably sit near 8 ms. The median rises from 8 ms at 60,000 a second to 16 at 180,000 with nothing refused, which fits that. We did not try a lower bound.
- **Disks.** A third of a node's own CPU is reading entries that are not cached.

| Steps of 20 s, 10 × 8 cores | 60,000 | 100,000 | 140,000 | 180,000 | 220,000 | Gateways only: 250,000 | 400,000 |
|---|---|---|---|---|---|---|---|
| p50, ms | 8.4 | 12.0 | 14.1 | 16.4 | 17.9 | 15.1 | 17.9 |
| p99, ms | 19 | 26 | 28 | 39 | 46 | 28 | 44 |

92966d8 had a p99 of 25 to 30 ms here, with 16 clients that went straight to the nodes, few contexts and no added distance. Its bursts of 1,000 to 4,000 refusals every minute or two are gone: none came in the 230 s that had no fault.

## Faults

| | 92966d8, with its easier readers | Now |
|---|---|---|
| A node loses power | 8,917 refused | 0 |
| A zone is cut off | 1.8% refused | 0.03% in 30 s. With small fronts and a node already dead, 0.5% in 20 s. |
| No catalog for a minute | Everything refused | 0.005% refused |

**Without the catalog, lookups go on but are slow:** 72% took over 40 ms, where one machine shows under 1%. Each batch waits for a question to both peers, across zones, and those messages land on nodes that were three quarters busy already.

One run lost a node by our mistake: its replacement started before the old process had freed its port. So the catalog then went away with a node dead, and that group refused everything for the minute, as [the design](peers.md) says it must. At 1,000 machines some node is usually dead, so this will be the usual case.

## Scaling

With [passing](passing.md), which has the runs at 72 and 249 nodes. One cluster grew from 12 nodes to 72 in 33 s, and to 249 in about a minute.

| 12 nodes, one front | 40,000 | 48,000 | 56,000 | 64,000 | 72,000 |
|---|---|---|---|---|---|
| p50, p99 in ms | 14, 24 | 14, 25 | 15, 31 | 17, 33 | 19, 47 |

| With passing | 250,000 | 280,000 | 310,000 | 350,000 | 450,000 | 550,000 | 700,000 |
|---|---|---|---|---|---|---|---|
| 72 nodes, 6 fronts | 17, 36 | 19, 100 | 20, 44 | | | | |
| 249 nodes, 21 fronts | 15, 28 | | | 18, 37 | 19, 46 | 20, 54 | 23, 109 |

The p99s of 100 and more are stalls of the readers, whose collector ran. Nothing was refused at any of these rates.

**We took a quiet two minutes of the load for a stall.** Two chains of 95,000 advertisements were still being walked, at one round trip each.

## Two billion hashes again

The load ran at 3.2 million hashes a second while all chains had work, with the leader's four cores 94% busy. The two long chains then went at 0.6 to 1.8 million each. The slower was waiting for its publisher: a third of the bytes that left that machine were sent twice. Moving its worker onto the publisher's machine gave 0.9 to 1.6 million.

With nine fronts, 112,000 lookups a second held (p99 39 ms), and 187,000 did not (51 and 62). The hosts were taking 4 to 7 cores from the fronts, against about one an hour before. We dropped the two fronts that lost most, and ran the ten minutes on seven.

Ten-second p99s ranged from about 45 to 86 ms. Half of the lookups on one key, which halves the nodes' work, left the p99 at 67. So we put the miss down to the fronts' network and hosts, and not to the nodes' disks.

**We guessed that the pace had become too long,** and raced it in turn on that cluster, at 250,000 a second. Shorter is clearly worse once packets are what is scarce:

| Longest pace of fronts, of gateways | p50, ms | p99, ms |
|---|---|---|
| 8 ms, 8 ms (kept) | 31, 29, 29 | 78, 78, 74 |
| 4, 8 | 37, 35, 35 | 94, 96, 92 |
| 4, 4 | 39, 37, 38 | 104, 98, 104 |

These ran beside a replay and a relay's lookups, with a node dead.

**We also suspected our own changes,** since the same rate had a p99 of 36 ms on the small data an hour earlier. So the two builds ran in turn on 12 nodes and two fronts, at 80,000 a second for 20 s each, on a small index. They could not be told apart. Two fronts pass nothing, so this does not cover the pace between fronts.

| | p50, ms | p99, ms | Fronts' processes, cores |
|---|---|---|---|
| 0cdd60a | 15.1, 14.8, 13.1 | 42, 35, 30 | 3.2, 3.3, 3.1 |
| fd735be | 15.1, 14.3, 13.1 | 36, 34, 36 | 3.0, 2.9, 3.0 |

**We lost a node in the same way as before:** its replacement started before the killed process had freed its port. It stayed dead through the later faults, which made a better test than we had planned. With it dead and the catalog away for a minute, nothing was refused, where the earlier build had refused its whole group. Its group had one node left when the zone went, and we take that for the cause of the bursts of refusals there, ten seconds apart. We did not trace them, nor the 4,021 on the front's return.

## Not run

1,000 machines, which wait for 250,000 a second to hold on 72.
