# 249 machines, with a control beside them

## The questions

[The last run](thousand-machines.md) missed 40 ms in 16 of 60 windows, and we blamed readers whose hosts starved them. One machine cannot test that, nor anything else that depends on a real network.

1. **Is the tail ours or the hosts'?** A bare program, which sends messages of the same sizes along the same paths, runs at a low rate on the same machines throughout. If it misses the same windows, the hosts are the cause.
2. **Does a hot key hold now?** Its three replicas filled with messages, which are dear only on this network.
3. **Does growth hold now?** Askers connect to a new group while it copies. On loopback a first packet costs nothing.
4. **What do a degraded group and two minutes without the catalog cost,** when a seat of the panel has one core, and 248 nodes ask it?

**The tail is the hosts'.** Over ten minutes our p99 was 24 ms and the control's 21, and they rose and fell together. Growth, the degraded group and the missing catalog held. The run also showed two faults of ours, which are fixed: a gateway that knew only spares, and the hot key. **The target of every window is still missed,** in 6 of 60. No answer was wrong, of 244 million in all runs.

## First, on one machine

f3a290d ran 1,002 node processes on 32 cores, with their folders in memory and `--outlast 15m`. They were healthy within 24 s. So [the earlier failures](panel.md#on-real-processes) were a lack of CPU: idle, they take 9 cores.

Then came 3,000 checked lookups a second for 170 s, during the stream. All members were killed for 106 s. In that time a zone of 334 nodes was killed, and started again 20 s later. None of the 510,000 lookups was refused or wrong. The worst seconds had a p99 of 410 ms when the zone died, and 1.1 s when its processes started on the same cores. The cluster was healthy 8 s after the members started.

To look for a loop of panels that replace each other, we gave all nodes three cores for 39 s, and restarted a zone meanwhile. Most lost their leases. Acknowledgements had resumed 12 s after they got their cores back.

## The set-up

The servers were f3a290d, with `--outlast 15m` and no archive. The index had 2^31 hashes in a million contexts, and 6 million uploads, which drew 0.7% of the lookups. There were 249 one-core nodes in three zones and 33 spares. Each had 1,700 MiB of data, and 220 of cache. Beside them were 3 members and 3 machines of workers and providers with 8 cores, 17 fronts and 32 gateways with 4, and 34 machines of apps with 2.

The control has no TLS, no disk, no hedging and no choice of replica. Each gateway's machine sent 300 of its lookups a second, and each machine of apps 70. It left out the zone and the front that we meant to harm, since it does not reconnect.

The load ran on 72 nodes, and took 27 minutes. In the first ten it took 3.9 million hashes and 8,600 contexts a second. The last 13 were only the two long chains, which waited for their publishers. A member's table had 2.5 GB. Growing to 249 nodes took 80 s.

## Ten minutes at 250,000 lookups a second

| Seconds | Event | Our worst window's p99, ms | The control's | Unanswered |
|---|---|---|---|---|
| 0 to 50 | None | 26 | 26 | |
| 50 to 120 | 50 million hashes in one context. A node loses power. | 34 | 35 | |
| 120 to 160 | A node's disk does 80 operations a second. | 27 | 23 | |
| 160 to 210 | A front loses power. The leader is killed. | **45, 74 and 45** | **43, 65 and 43** | 589, on that front's connections |
| 210 to 240 | A zone is cut off for 20 s. | **Failed, three times** | 24 | 104,211, all of one gateway |
| 240 to 270 | None | 37 | 34 | |
| 270 to 340 | A group has one node for 40 s. The large context's removal is acknowledged in 0.5 s. | 20 | 16 | |
| 340 to 470 | No catalog for 120 s | 29 | 27 | |
| 470 to 530 | Growth to 282 nodes, in 25 s | 34 | 25 | |
| 530 to 600 | None | 39 | 37 | |

| p50 and p99, ms | Ours | The control's |
|---|---|---|
| Gateways | 2.8, 23 | 3.0, 21 |
| Apps | 5.9, 26 | 5.0, 24 |

In each of the three windows that both missed, hosts took 40 to 56% of the CPU of two gateways' machines. On the worse of those, our p99 was 233, 238 and 160 ms, and the control's 210, 180 and 148. The median gateway had 10 to 12. So no change to the index would have held those windows. Only readers with cores of their own would.

Growth is the one event that left a clear mark: in one window we had 34 ms where the control had 21.

A node took 0.13 cores and 570 MiB, a front 0.42 and 530, and a gateway with its checker 0.56 and 1,620. At 0f993cb they took 0.13, 0.56 and 0.67 cores, on other hosts. In the later runs without faults, acknowledgements took 3.4 s at p99.

## A gateway that knew only spares

The lab gives each gateway six nodes' URLs. One got six spares, all in the zone that was later cut off. A client follows the layout only if that names one of its URLs, and the layout names no spare. So this gateway sent everything through its six, for 2 ms more, and failed with them. Nothing showed it until then.

The layout already had a digest of each spare's URL. A client now also follows a layout that has the digest of the URL it came from. Any given URL's digest would not do: a front's layout has those of the nodes, which says nothing about whether the reader can reach that front.

Only a test shows the fix, since the cluster had no spares left. A second cut of that zone, on 282 nodes and beside a replay, left nothing unanswered, and its worst window had 28 ms. That run had 242,000 lookups a second: one machine of apps had been lost, and one gateway was not ready within 33 s, for a reason that we did not find.

## The hot key

With half of all lookups for one key, on 282 nodes, p99 was 46 ms and the control's 20. All six windows missed.

[We had spaced a hot key's requests](cold-rounds.md#what-was-kept) only to a node that grants room 1, which it does when its own queue is long. But the three replicas' processes took a fifth of a core each. Their machines were full with the virtual network, so the queue was in front of the process, where it cannot be seen.

A throwaway build of gateways and fronts changed its rule every 10 s, and went round twice. Cells are the median gateway's p99 in ms, which starved hosts move least.

| While a key is hot | |
|---|---|
| As before | 35, 34 |
| One request under way to each replica | 36, 34 |
| That, and a lookup joins any replica's waiting request for its key | 30, 30 |
| Requests 6 ms apart | 26, 31 |
| All three | 29, 25 |
| **Requests 12 ms apart** | **20, 25** |
| All three, with 12 ms | 26, 17 |

We expected most of the second row, which bounds the queue, and it did nothing. Only fewer messages help.

We kept 12 ms alone, and narrowed it so that it costs others nothing. Only the hot key's own lookups wait. A key must be repeated 16 times within 96 ms, where once was enough. And the target must grant room 1, or answer 1 ms slower than at its quickest.

That build held all nine windows of 90 s, with a p99 of 31 ms and a worst window of 37. The median gateway had 19 to 32, so it gains less than the trial did. A replay of 100,000 advertisements ran beside it, and took 235 s, nearly all before the first was acknowledged. One node was down, which kept the gateways' control from starting. The apps' had 26 ms, against our 34.

## Not run

1,000 machines, since no more than 500 were to be had. The question stands: with 900 nodes, a gateway sends each only 7 lookups a second, and all ask each node of the panel. Do we still follow the control there, and are acknowledgements within 5 s?

The ten minutes were not repeated with the two fixes, and had no hot key, replay or emptied node in them.
