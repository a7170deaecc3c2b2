# Two billion hashes on 249 and 909 nodes

## The question

[One hop](one-hop-at-scale.md) had held 250,000 lookups a second on 249 nodes, but from 67 million hashes. Does it from 2 billion, through every event, and on 1,000 machines?

**Every one of 329 million answers was right, and the p99 target was missed at both sizes.** Most of the miss is on the few machines that their hosts starved. No machine time was left, so nothing below was fixed and measured a second time.

## The set-up

One cluster had 2^31 hashes in 4.3 billion entries and a million contexts. It was loaded on 72 one-core nodes with 11eabc2, restarted with 0f993cb, and grown to 249. There were 3 catalog members, 18 fronts and 32 gateways of 4 cores each, 34 machines of apps with 2, a relay, and 3 machines of workers and providers with 8. The zones held nodes and members only.

One reading then ran for 1,280 s without a break, with the stream at 80,000 hashes a second. From second 250 to 1,015, 660 more machines were being started, probably on the same hosts. Two nodes' machines were lost in that time, and their logs with them, so we do not know why. They stayed down.

| Seconds | Nodes | Cache of a node's entries, MiB | Lookups a second | p50 / p99, ms | Gateways | Apps | 10 s windows over 40 ms, and the worst |
|---|---|---|---|---|---|---|---|
| 0 to 600, with events | 249 | 200 of 1,430 | 250,000 | 2.8 / 28 | 2.4 / 32 | 5.0 / 20 | 16 of 60, 129 |
| 600 to 1,040, growing | 249, 579 | 55 | 250,000 | 3.1 / 46 | 2.7 / 44 | 5.2 / 52 | 23 of 44, 209 |
| 1,040 to 1,140 | 909 | 55 of 400 | 250,000 | 2.9 / 74 | 2.6 / 70 | 5.2 / 84 | 10 of 10, 109 |
| 1,140 to 1,220, with events | 909 | | 250,000 | 3.1 / 68 | 2.7 / 57 | 5.1 / 86 | 8 of 8, 102 |
| 20 s, half of them without a zone | 909 | | 312,500 | 3.7 / 102 | 3.2 / 100 | 6.4 / 104 | both, 121 |
| 20 s | 909 | | 375,000 | 4.2 / 107 | 3.6 / 109 | 7.4 / 100 | both, 107 |
| 20 s | 909 | | 500,000 | 13.6 / 164 | 13.6 / 172 | 13.6 / 127 | both, 168 |

Nothing was refused or failed after second 210, even at 500,000. The plan had five calm minutes at 909 nodes, and got 100 s.

The bare program that serves as the control ran on the 249 nodes a minute before the reading, twice for 7 s. Its gateways had 2.0 / 7.8 and 2.0 / 18.5 ms, and its apps 4.2 / 14.0 and 4.2 / 21.2. In the reading's first 20 s ours had p99s of 24 and 22.

## Where the tail is

We first suspected the product at 909 nodes, where a gateway sends each node 7 lookups a second. But the median gateway was faster there than at 249, with a p99 of 8.4 ms against 10.8. Each machine also recorded how much of its CPU the host took. For each gateway and each 20 s at 250,000 a second:

| Stolen | Periods | Their median p99, ms | Over 40 ms |
|---|---|---|---|
| Under 5% | 1,670 | 9.2 | 4% |
| 5 to 10% | 163 | 23 | 13% |
| 10 to 15% | 50 | 37 | 46% |
| More, up to 54% | 69 | 88 | 94% |

One gateway is 2.5% of the lookups, so one starved machine decides the p99 of all. In every window over 40 ms at 249 nodes, one to three of them had lost 14 to 54%. Leaving out the 8 gateways that ever lost 10% there, the rest and all apps had a p99 of 15 ms and a worst window of 19. That selects after the fact, and does not make the rate held. It also leaves open whether a starved gateway suffers more than a bare program would, since the control did not run at those moments.

The apps' tail followed the fronts in the same way. While no front lost over 15%, their p99 was 16 to 35 ms. From second 640 on, one or two of the 18 lost 13 to 38%, and it was 27 to 156, alike on every machine of apps. Each app of the lab keeps to one front. The shipped balancers prefer the front with the fewest connections, which should help, and were not in this run.

Starved nodes did no visible harm: the worst lost 23% over ten minutes, and routers leave it.

| Cores, and resident MiB: medians | 249 nodes | 909 nodes |
|---|---|---|
| A node | 0.13, 450 | 0.06, 315 |
| A front | 0.56, 520 | 0.56, 570 |
| A gateway, with its checker | 0.67, 1,610 | 0.63, 1,680 |
| The leader | 0.34, 430 | 0.40, 700 |
| The leader's messages a second, in and out | 3,500 to 5,100 | 8,300 |
| Disk reads a lookup, on three nodes | 0.6 to 0.8 | 0.8 |
| Acknowledgements without faults, p50 and p99 in s | 0.5, 3.4 | 1.2, 4.2 |
| Measured from outside: the median machine's CPU and memory | 66% and 21%, just after a zone came back | 33% and 17% |

At 909 nodes the busiest machines were fronts and gateways, at 80 to 86% from outside, though the product took a sixth of their cores. Most of the rest is the virtual network. They are what limits the rate: at 375,000 the median gateway still had a p99 of 26 ms, and at 500,000 it had 70, while nodes took 0.09 cores.

## Events

The second column of p99s leaves out the gateways that lost 10% or more, and in the second table the apps too.

| 249 nodes | Worst second's p99, ms | Without starved readers | Unanswered | Recovery |
|---|---|---|---|---|
| 50 million entries removed | 70 | 32 | 0 | Acknowledged in 0.7 s |
| A node loses power | 152 | 18 | 0 | Ready 2 s after its start |
| A node's disk does 80 operations a second | 100 | 20 | 0 | |
| A front loses power | 94 | 24 | 556, on its connections | Ready 1 s after its start |
| A node is replaced by an empty one | 16 | 16 | 0 | 1.5 GiB in 35 s |
| No catalog for 61 s | 72 | 16 | 4,623 refused, 0.03% | All acknowledged within 4 s more |
| A zone is cut off for 22 s | 47 | 25 | 0 | |
| 100,000 advertisements, and all workers killed half way | 54 | 32 | 0 | 335 s to half way, and 7 s for the rest |

| Growing, and 909 nodes | | | | |
|---|---|---|---|---|
| All nodes restart, a zone at a time | 40 | 35 | 0 | |
| From 249 to 579 nodes | 115 | 90 | 0 | 39 s |
| From 579 to 909 | 344 | 352 | 0 | 26 s |
| A node loses power every 10 s, five times | 172 | 34 | 0 | |
| The leader is killed | 104 | 32 | 0 | Another led after 0.6 s |
| A zone is cut off for about 23 s, partly at 312,500 a second | 148 | | 0 | |

- **Growth is the one event that slowed every reader.** An asker connects to a node with its first lookup there, so 50 askers shook hands with 330 nodes within 15 s. This network also delays the first packets between two machines. We did not separate the two. Connecting to a shard's move target before it takes over would help with both, and is not built.
- **The refusals without a catalog** came evenly, 75 a second, and ended with the outage. That fits lookups of what was prepared and not yet published, which [must wait](peers.md). We did not check their keys.
- **The removal's space did not come back** in ten minutes. It was 1.2% of the entries, and a serving node lets a sixteenth wait.
- **A replay is all walk:** a round trip of 3.3 ms for each advertisement.

**Half of the lookups for one key** ran for 20 s before the reading, together with two gateways through the fronts and one machine of apps through a relay. Three gateways were not ready in time, so it had 231,000 a second. None was refused, but p99 was 52 to 61 ms in every second, and p50 7.2: **not held.** The gateways through the fronts had 9.2 / 58, and the relayed apps 12 / 70. The two questions should have had a run each.

## Smaller clusters

| Nodes, hashes | Commit | Lookups a second, and seconds | p50 / p99, ms | |
|---|---|---|---|---|
| 12, 2^26 | 0a64174 | 12,000, 510 | 2.2 / 10 | Held through the same events, with a worst window of 27. Only the dead front's 1,000 failed. The control had 2.2 to 2.5 / 8 to 9 for gateways, and 3.8 to 4.2 / 9 to 10 for apps. |
| | | The same, with a share relayed and a share through the front | 3.0 / 11 | Held. Relayed, 6.7 / 16. Through the front, 3.3 / 9.0. |
| | | The same, half for one key | 2.7 / 16 | Held |
| 72, 2^31 | 3a40ce3 | 72,000, 30, twice | 2.3 / 15 and 2.4 / 16 | Held, with 720 MiB cached of 5,100 |
| | | 108,000, 30 | 2.5 / 18 | Held |

The 72 nodes were an earlier cluster, which was lost before it was measured at 249, together with the control's figures at 72. The median at 249 nodes is 1.25 times that at 12.

## The load

| 4.56 billion advertised hashes on 72 nodes | Seconds | All chains, a second | Each of the two long ones, alone |
|---|---|---|---|
| Five members, 0a64174 | 1,749 | 3.2 million | 1.1 to 1.25 million |
| Three members, 11eabc2 | 1,573 | 3.5 million | 1.3 to 1.5 million |

While all chains ran, the leader's machine was the limit, at 77 to 95%: it sends every entry to each follower and to nodes. [We had put a long chain's limit down to its window](loading-limits.md), and in the first load both did wait there, on one worker. In the second, on a worker each, 43 of 57 stack samples waited for fetched entries. One chain stayed within 44 advertisements of what its synthetic provider had built, so the lab set its pace. The other stood still for about three minutes, with 44,000 advertisements to apply afterwards, which is what a walk of them would take.

In both loads a follower that was slower than the majority fell off the end of the log, and copied the table again and again, 23 times in the second. It caught up once only the long chains were left. We left that: a longer log would only put it off.

## What was changed for it

Reading the code before the growth showed that every new node would ask the map's first node for the records, and move on only when declined. Each now tries the nodes in an order of its own. Our first try only rotated the list, and its test showed 477 of 660 still starting at one node, since they wrapped round past the new ones. The change was not measured by itself: 177 nodes took 62 s to join without it and 68 s with it, both without readers.
