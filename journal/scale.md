# Keeping many nodes in step

**Partly superseded:** holds and probes, by [one-hop](one-hop.md) and [the-tail](the-tail.md); the gap between rounds, by [thousand-nodes](thousand-nodes.md).

## The problem

Every node takes part in every round, so the leader's work is nodes times rounds. At eight rounds a second and about four messages for each node and round, 1,000 nodes would cost it 32,000 messages a second, and lease renewals 4,000 more.

## What we built

The gap between rounds grows with the cluster, by 0.5 ms a node, and the leader gathers reports for 10 µs a node before it looks through them. Any member feeds nodes. We did not build relays between the leader and the nodes. [docs/scale.md](../docs/scale.md) has the figures.

## What the first runs found

**The client opened connections without bound.** The first runs at 333 and 1,000 nodes (abba784) ended when the generator had used 20,000 file descriptors. In any stall each link sent a new request, on a new connection, every 2 ms, which deepened the stall. At 100 nodes the same storm cost a p99 of 0.8 s in the first run and in the one that lost a zone. The hold now doubles with each unanswered request, and the same run at 100 nodes has 2.6 ms.

**One round after a stall was too large.** When a dead node's lease ran out, four seconds of ingestion came as one round, and lookups in doubt waited while it was stored. Rounds are now cut at 1 MiB a group.

**A stall looked like idleness.** Three seconds into it every node began a flush and its idle merges, just before the backlog came. We guessed that this was the rest of the spike, and changed it (8a712fd).

| `failover --quick --rate 450000`, worst one-second p99 | ms |
|---|---|
| With rounds cut (c4d8058) | 59, 17 |
| The same code (a54fc04), alternating with the next row | 55, 11, 10 |
| A stall is not idleness (8a712fd) | 19, 24, 9 |

The median did not improve. We kept the change because flushing at that moment serves nothing.

## Why 1,000 nodes collapsed

At c4d8058 all nodes together used 2.7 cores at 100 nodes, 20 at 333 and 24 at 1,000. There acknowledgements took 16.8 s at p99, and 45% of lookups were refused once a zone was lost. At 240 nodes on 13 cores a zone's loss cost refusals one lease later. We guessed at page faults, and then at timers. Both were wrong: a profile of one node is flat, and cannot show what happens.

`perf record` over all the servers' cores, summed for each second by kind of work, did. The cluster had two stable states. In one, each node had two connections. In the other, TLS handshakes took 30 to 48% of the cores, and nodes had 46 to 75 connections each. Any burst tipped it over, such as the round that follows a dead node's lease, which is why refusals came one lease after a kill. Slow nodes caused work that grew with the square of the cluster, which made nodes slow:

1. **The client sent a slow group's lookups to a random node**, which connected to that group to forward them. Now only the next group forwards (a82d9d3), and only after 250 ms (14c2ef4), since it would wait for the same replicas.
2. **A node that could not sample its own shards for the census asked five random groups**, every two seconds. It now asks the next group (8b07b00). We found this only because connections stayed at 70 a node after the first fix.
3. **Each such connection then cost four heartbeats a second for 15 s.** Reading and writing the mesh was 34% of the first profile. An idle one now costs none ([the mesh](mesh.md), b2bce75).
4. **A request that waited looked for its answers every 8 ms.** In a stall that took the CPU which the leader, one process among hundreds, needed to end it. Nodes then gave up on the leader and followers claimed the lead. A request now sleeps until its first answer (ee46d17).

The timers were real but small. An idle node ticked ten times a second, scrubbed ten times (8% of the CPU) and looked for merges four times. Now it wakes for its two renewals and one look, and rests 5 s between passes of the scrub. It also encoded the whole shard map for every write, 1.8% at 249 nodes (8b24e08).

These runs had six cores of a busy machine, and each row includes the changes above it. 1,000 nodes on 28 cores are 36 to a core, so all of these are more crowded. The first two rows had seven cores, and a generator that fell behind.

| After | Nodes | Connections a node | Acknowledgement p99, s | Refused | Refused with a zone lost |
|---|---|---|---|---|---|
| Nothing | 249 | | 22 | 22% | 14% |
| Heartbeats | 249 | 76 | 4.8 | 0.02% | 19% |
| Timers; the nearest sound group forwards | 249 | 28, 46 | 2.9, 0.30 | 0.3%, 0 | 7%, 4% |
| Only the next group forwards | 249 | 2.1 | 0.33 | 0 | 0.05% |
| The same | 501 | 50 | 25 | 47% | 23% |
| Only after 250 ms | 501 | 70 | 24 | 54% | 22% |
| The census | 501 | 21 | 14 | 11% | 29% |
| The same | 249 | 3.2 | 0.42 | 0 | 0 |
| The same | 420 | 21 | 14 | 18% | 38% |
| Rounds that stretch | 420 | 3, 21, 19 | 1.5, 8.7, 13 | 0, 11%, 14% | 0.01%, 74%, 40% |
| No polling, five runs | 420 | 2 to 3.4 | 0.95 to 1.4 | 0 | 0.02%, 0, 0, 0.3%, 0 |
| Without stretching, three runs | 420 | 2 to 3.5 | 2.1, 0.63, 0.50 | 0 | 0 |
| Greetings, three runs | 420 | 4.4 to 4.9 | 0.77, 0.90, 0.38 | 0 | 0 |

On the quiet machine, 1,000 nodes first held at 8b07b00: 0.65 to 0.66 s and no refusal, in three runs.

**Rounds that stretch lost.** The gap became four times the last round's length, up to 1 s (a137d88). Its first run looked like the cure, and the next two collapsed. Once polling was gone we alternated it with the fixed gap. The nodes used 2.7 to 2.9 cores against 3.5 to 4.4, but the median p99 to acknowledge was 1.1 s against 0.63, and it prevented no refusal. We removed it.

**Greetings.** When the leader died, every node shook hands with the other members during their election. Each now keeps those connections open with a message every 10 s (1e070c7). At 420 nodes, handshakes in the three seconds after the kill fell from 1.1 CPU seconds to 0.1. We could not see a change in latency.

## A live peer counted as down

The benchmark used to kill the first member, which led only sometimes, and killed nodes one after another. It now kills the leader and the zone at once. At 0eece70 one of twelve runs then refused 8 lookups, at 12 nodes. We guessed at a slow election. Making the leader exit in the middle of a round gave one such refusal in 30 runs, after an election of only 0.76 s. (Those ran three at a time on six cores, and twelve of them also shed load.)

A forwarder probes a silent peer, unless it has just asked it something. While every request waited for the election, the requests put off the probe, and after 500 ms the peer was down. `TestAPeerThatIsAskedOftenIsStillProbed` shows it, and probes now keep their own time. That this caused the 8 is inferred.

## What is left

- A leader that is starved of CPU for 1.7 s looks to its followers like one that nodes cannot reach. They claim the lead, which stops acknowledgements for 4.4 s. We saw that at 70 nodes to a core, also while the cluster was starting. We did not repeat 501 nodes on six cores after the last fixes.
- The leader of 1,000 nodes uses over a core. Renewals could ride on a round's messages, which would save an estimated quarter of them. We did not build that.
- Every node holds the whole shard map, so one change of it moves bytes in proportion to the square of the cluster: an estimated 50 MB at 1,000 nodes.
