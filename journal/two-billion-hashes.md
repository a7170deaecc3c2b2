# Two billion hashes on 249 and 909 nodes

## The questions

One machine cannot answer these, since its processes share cores and have no network between them.

1. On 249 one-core nodes with 2 billion hashes and 250,000 lookups a second, do we hold every window that the bare program holds? The events are an upgrade from ab2859b0, faults, an emptied node, a large removal, a replay, a hot key, and 2,000 advertisements a second.
2. On about 900, where a gateway sends each node seven lookups a second, do we still follow the bare program, and are acknowledgements within 5 s?

**No answer was wrong, of 347 million, and acknowledgements met their target at both sizes. The tail did not: we missed 40 ms in 124 of 139 windows, and the bare program beside us in 106.** Our p99 followed its p99 at about 1.2 times, through every event. Alone, in 40 s before the first run, it had 14 ms. So our traffic probably filled the hosts, and its lost windows count against us.

## The set-up

This is [the earlier set-up](machines-with-a-control.md#the-set-up), with 32 machines of apps and no spares. ab2859b0 loaded 2^31 hashes and 6 million uploads on 72 nodes in 2,058 s, and grew to 249 in 128 s while its last chain was still loading. The new program was 61372f2d, which still had [the longer rounds](rounds-by-load.md). The uploads came from 64 chains, each of which announced ten times a second at most. Every figure is from one run.

The control sent 10,000 lookups a second, and counted its windows at the same instants as ours. In the run with faults it left out the zone that was harmed. We rehearsed the upgrade and the uploads on one machine, but not the other events.

| Run, at 250,000 lookups a second | Seconds | Our p50, p99 in ms | The control's | Windows over 40 ms: ours, its, ours alone | Unanswered |
|---|---|---|---|---|---|
| The control alone, at its low rate | 40 | | 3.5, 14 | Its: 0 of 4 | |
| Upgrade | 400 | 3.9, 66 | 3.3, 54 | 36, 34 and 2 of 40 | 1,031 |
| Faults, with 2,000 advertisements a second | 600 | 4.9, 61 | 4.0, 51 | 51, 42 and 9 of 60 | 588 |
| Half for one key, with the same | 90 | 6.7, 44 | 3.3, 33 | 7, 0 and 7 of 9 | 0 |
| 909 nodes, with the same | 300 | 5.0, 270 | 4.3, 220 | 30, 30 and 0 of 30 | 158, which a starved generator never sent |

## The upgrade

Members went 15 s apart, zones of nodes 60 s apart, fronts 5 s apart and workers last, by the clock. The first zone's nodes were ready again in 1 to 21 s.

- **No gateway's lookup was refused,** where [zones 24 s apart](upgrade-on-machines.md#the-upgrade) had cost 1,292. These nodes were smaller too, so the longer wait may not be the reason.
- **1,031 apps' lookups were refused as overloaded,** within three seconds of one front's restart. That front took 4 s to get ready. The other 16 lost none, and we did not trace it.
- Acknowledgements took 4.2 s at p99, against a limit of 30.

## The faults

Cells are the worst window's p99 in ms.

| Seconds | Event | Ours | The control's | |
|---|---|---|---|---|
| 0 to 40 | None. A replay of 100,000 advertisements begins. | 68 | 57 | |
| 40 to 100 | 50 million hashes in one context. A node loses power. | 82 | 69 | Acknowledged in 41 s |
| 100 to 140 | A node's disk does 80 operations a second. | 84 | 72 | |
| 140 to 220 | A front is killed, and then the leader. | 121 | 100 | 588 failed, on that front's connections |
| 220 to 270 | A zone is cut off for 20 s. | 68 | 51 | |
| 270 to 330 | A node is emptied. The large context is removed. | 62 | 50 | The node was ready in 53 s, and the removal took 0.8 s. |
| 330 to 490 | None | 123 | 90 | |
| 490 to 600 | No catalog for 60 s | 90 | 77 | None refused. No advertisement waited over 77 s. |

Until the catalog was killed, the uploads were acknowledged in 0.8 to 0.9 s at the median, 3.3 s at p99 and 5.4 s at most.

**The replay took 593 s.** Its first half took 586, which is one round trip of about 6 ms for each advertisement, since its publisher offers no batches. So the workers were killed only after the lookups had ended, and then finished in 7 s.

## Where the tail is

Few windows stand out against the control. We had 1.3 to 1.6 times its p99 as the zone was cut off and came back, and for a minute from second 330. That may be the merges after the removal, or the emptied node's return, and we did not trace it. The slowest readers were again those whose hosts took their CPU:

| | 249 nodes, faults | 909 nodes |
|---|---|---|
| Gateways' own p99s: half, 90%, last | 30, 111, 135 ms | 45, 336, 901 ms |
| Share of a gateway's machine that the host took: half, 90%, last | 6, 15, 23% | 5, 17, 28% |
| The median gateway's machine: the process, the tunnel and others, idle | 18, 29, 46% | 17, 33, 45% |
| Cores of a front; of a gateway with its checker | 0.56; 0.71 | 0.54; 0.68 |

Three gateways of 32 that lose a fifth of their time decide the p99 of all. The control at a twenty-fifth of the rate shows the same tail on the same machines, so cheaper servers would not remove it. Fewer packets might: the tunnel takes more of a gateway's machine than the gateway does.

**The hot key is our own miss.** The control held all nine windows, and we held two. Its lookups [wait up to 12 ms](where-the-time-goes.md#a-hot-key-stays-at-one-replica) to share a message, and the median is twice the control's. That probably leaves too little of the 40.

## 909 nodes

660 nodes joined in 52 s, without readers. Each node then cached 60 MiB, a seventh of its data. A gateway that sends each node seven lookups a second still followed the control, at 1.0 to 1.5 times its p99 in every window. Acknowledgements took 1.8 s at the median and 3.1 s at p99. The leader used 1.9 cores. The generator sent 0.5% of the lookups over 40 ms late, so by the lab's own rule this run cannot show a held rate.

## Not run

- **A local copy.** It would take 137 GB, and the machines had disks of 32 GiB.
- All events at once. The upgrade and the hot key had runs of their own, and the growth had no readers.
- The nodes' own CPU, whose records we did not fetch.
