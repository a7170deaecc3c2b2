# Keeping many nodes in step

## The problem

Every node takes part in every round, so the leader's work is nodes times rounds. At eight rounds a second and about four messages for each node and round, 1,000 nodes would cost it 32,000 messages a second, and lease renewals 4,000 more.

## What we built

The gap between rounds grows with the cluster, by 0.5 ms a node, and the leader gathers reports for 10 µs a node before it looks through them. Any member feeds nodes. We did not build relays between the leader and the nodes. [docs/scale.md](../docs/scale.md) has the figures: from 12 to 333 nodes the leader's messages grew 2.9 times.

## What the runs found

**The client opened connections without bound.** The first runs at 333 and 1,000 nodes (abba784) ended when the generator had used 20,000 file descriptors. In any stall each link sent a new request, on a new connection, every 2 ms, which deepened the stall. At 100 nodes the same storm cost a p99 of 0.8 s in the first run and in the one that lost a zone. The hold now doubles with each unanswered request, and the same run at 100 nodes has 2.6 ms.

**One round after a stall was too large.** When a dead node's lease ran out, four seconds of ingestion came as one round, and lookups in doubt waited while it was stored. Rounds are now cut at 1 MiB a group.

**A stall looked like idleness.** Three seconds into it every node began a flush and its idle merges, just before the backlog came. We guessed that this was the rest of the spike, and changed it (8a712fd).

| `failover --quick --rate 450000`, worst one-second p99 | ms |
|---|---|
| With rounds cut (c4d8058) | 59, 17 |
| The same code (a54fc04), alternating with the next row | 55, 11, 10 |
| A stall is not idleness (8a712fd) | 19, 24, 9 |

The median did not improve. Two of five runs before were over 40 ms and none of three after, which is too few to call it fixed. We kept the change because flushing at that moment serves nothing.

## What we do not understand

- At 333 nodes the nodes used 20 cores in the measured run, and 6.8 with the catalog and workers a few seconds later, with two thirds of them left. Three runs at 240 nodes gave 5.0, 5.1 and 10.7. A profile of the first is flat: system calls 31%, the scheduler 16%. The bursts may be hundreds of processes touching new memory at once on a virtual machine, since the profile's cost would be 7 cores at 333. We have not shown that.
- At 240 nodes on 13 shared cores, losing a zone cost refusals in all three runs: 1,644 of 63,697 before the last change, 662 of 69,625 after it, and an uncounted number in the first. They came one lease after the kill. On 28 quiet cores, 333 nodes refused none. We did not record whether they were shed load or unsettled lookups.
- 1,000 nodes saturate 28 cores, so that run says little about the design.

## Not run

Two billion hashes on 72 machines, and scaling across 12, 72 and 250. We could not get more than eleven machines.
