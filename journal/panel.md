# The panel

## The problem

With most members down, every lookup stopped after 35 s, though every node was well. Each group bounded the published position [by itself](peers.md), so each node needed [a term](terms.md), and a round waited for the term of any group that fell silent. A term of 15 minutes would have made every dead group stop all changes for as long. A group also stopped answering if one of its nodes died or restarted during the outage, so a lost zone stopped them all.

| Option | Verdict |
|---|---|
| Raise each node's term | Not built. Among 300 groups, one often loses power whole. |
| No term, and only the operator's word | Not built. No cluster would recover from a power cut alone. |
| A second Raft group on the nodes | Not built. It needs disks that are never rolled back, and has nothing to agree on: a bound only rises. |
| One panel for the whole cluster, and only that has a term | Built. [The architecture](../docs/architecture.md#without-the-catalog) has the rules. |

## Where the first design changed

**A panel's record is not published.** The plan was to seat a panel once its record is published, so that a restored catalog could prove from the old seats' bounds that no later panel exists. But then a node's restart would move the log on, and stopping the nodes would spoil every backup for a restore without a reindex. There would also be no panel for a whole term after a power cut. Now a panel opens once any archive has its record. An archive therefore knows every panel, and the restored catalog just goes on with them. A backup does not, and its restore waits a term. The proof would never have helped there, since its nodes are stopped first.

**The members time the term, and not the leader.** Lookups must go on without limit while most members run with no leader, so those renew the term. Before, members reported each renewal, and the leader kept count. Now the leader asks how long each running member has known that a panel is closed. That needs no memory of renewals, and no state across elections. A member that comes back with an older disk has known for no time at all.

**A panel names its members.** Only they renew its term, and only they can say that it has ended. That closes [the bug of former members](bugs/former-members-renew-terms.md) with no exchange with the nodes. A change of members still waits to hear enough seats, but only so that it does not leave a silent panel with too few members to end it.

**A promise lasts 1 s in a small cluster.** The plan was 4 s, which keeps a seat to about 500 requests a second at 1,000 nodes. But changes wait that long after every outage, and after any restart of two nodes in three.

**A bound has its epoch.** A seat that prepared position 100 of a log that was then lost would otherwise count for position 90 of the next one.

**Five seats become four.** With one of six nodes down, the whole group would have a majority, and its death would cost a term.

**A node that restarts asks another for the panel.** Any panel that still has a quorum will do, so nothing need be stored or trusted.

## Wrong guesses

- We had seats with running promises prepare first, as slow nodes do. They then doubted a whole backlog for over a second, and `TestLeaderThatNodesCannotReachIsReplaced` failed. A round now lets the promises run out before anyone prepares. Only a leader that still cannot answer after 3 s, such as a restored one, has the seats raise their bounds.
- The first panel was named once the leader was answering, half a second after the first leases. The same test cut the nodes off within that time.
- Seats resigned as soon as they heard that their panel was closed. After a cut between nodes and members, a moment's contact was enough for that, and too short to seat a successor. They now keep the old panel until then (`TestWithoutTheCatalogAMomentsContactCostsNoPanel`).
- Seats were to keep their places when a panel changed. A greedy choice that prefers them need not choose itself again, so the choice now depends only on who is up.

## What is worse than before

- A group that is cut off with less than a majority of the seats stops answering within 2.5 s. It went on for 35 s. That is the other side of not waiting for it.
- With six nodes and no catalog, the loss of one whole group stops the other.
- With three nodes, two that lose power together make changes wait for the term. Before, it took all three.
- While the archive is away, lost seats are not replaced.

## What is left

- A rollback or an old backup could forget a panel, [until nodes and workers stored it](bugs/rollback-goes-unnoticed.md).
- Nodes of 1f2b03a and 202b94c have no term. The first round after such an upgrade waits for a majority of every group, which misses only a group that was replaced whole while it was cut off.
- A copy of a running machine with its memory has the same seat.

## Checks

`internal/sim/models/panel.pml` has the quorums, with two panels, restores and a rollback. It holds for seven pairs of panels, from one node to six, which stand for restarts, growth and a drain. `term.pml` has the durations, and members that change, restart and are rolled back. The models assume what the other shows, and have one change and no clock drift. Without sorting alike processes, six did not finish in three minutes.

Each of the 14 shortcuts of the first fails, and each of the 12 of the second. Nine seats did not finish in eight minutes.

The simulation catches 15 faults planted in the panel's code. `operator/upgrade-passes-old-nodes` leaves nodes of two releases running through an upgrade. `operator/archive-restore-stops-lookups` destroys and restores the catalog under readers: none of 56,200 lookups failed, and acknowledgements resumed 3 s after the members started.

## What it costs

In the simulation, 90288f9 against this change. There were three seeds at 6 and 48 nodes, and one at 999. Messages are those to or from a node, for each node and second. The load is two advertisements a second.

| Nodes | 6, before | 6 | 48, before | 48 | 999, before | 999 |
|---|---|---|---|---|---|---|
| Median time to publish, ms | 72 to 76 | 69 to 73 | 60 to 66 | 63 to 76 | 485 | 435 |
| Messages, idle | 4.8 | 4.8 | 4.8 | 5.2 | 4.8 | 5.3 |
| Messages, under load | 21 to 22 | 21 to 23 | 20 to 21 | 21 to 23 | 11.8 | 12.4 |
| Their bytes | 1,800 | 2,500 | 1,700 | 2,400 | 1,050 | 1,460 |
| Messages, without the catalog | 24 | 44 | 24 | 71 | 24 | 22 |
| The most that one node sends then | 25 | 46 | 25 | 200 | 25 | 678 |
| From the members' start to an acknowledgement, s | 2.8 to 3.7 | 3.0 to 3.1 | 2.9 to 3.6 | 3.2 to 3.8 | 2.9 | 5.4 |

A round has no new message, since a seat's word is in the report that answers the prepare. The idle ones keep a connection open to each seat.

## On real processes

The machine was shared and very busy, and each figure is from one run.

`bench no-catalog --only additions` ran its ten minutes with 2^25 hashes and 2,000 lookups a second. **It gave 1.81%, which misses the target of 1.** No answer was wrong. Before the zone died and while it was down, 0.42% were refused, as being in doubt. Most of the rest fell into 26 s of the last third, in which lookups were also slow. We suspect other work on the servers' cores, and did not confirm it. `--quick` gave 1.40%, of which 0.78 points were refusals.

A later run of the same size and rate, with all data cached and on quieter cores, gave **0.39%**. Nearly all of that was refusals of lookups in doubt: 7 of 1.2 million were slow.

With 402 node processes, every running node stayed ready as the members died, and as a zone was killed. The zone's nodes were ready again when first asked, 11 s after their restart. A seat took 3 to 5% of a core and 53 MiB, and another node 0.7% and 17 MiB.

**1,002 nodes never became healthy,** in three tries, so their outage was not measured. They filled their 9 to 18 shared cores. In the last try 997 had leases, but no panel stayed ready, and the lead changed ten times. We suspect a loop: every node connects to each new seat, a seat with a hundredth of a core falls silent under those handshakes, and is replaced. The simulation of 999 nodes has no handshakes. That guess was wrong: [on 32 cores they ran](machines-with-a-control.md#first-on-one-machine).
