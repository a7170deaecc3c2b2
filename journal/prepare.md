# Short doubt, and what a dead node or leader costs

**Partly superseded:** rounds that hurry, by [grace](grace.md).

## The problem

A node was in doubt from its report until the round was published, so for as long as the slowest node took. A dead node made that 4.4 s. A new leader waited 4.4 s for leases that it knew nothing of, and the next leader began the wait again.

We measured on real processes: nine nodes on four shared cores, 4 million hashes, the standard stream, 4,000 lookups a second, 40 s for each row. The index is small, so a round touches far more of its buckets than at full size. The two builds ran in turn.

| | 92966d8, two runs | With this change, three runs |
|---|---|---|
| No fault: lookups in doubt | 0.12, 0.12% | 0.03, 0.05, 0.02% |
| A node killed every 3 s: lookups in doubt | 6.4, 5.9% | 0.02, 0.01, 0.01% |
| The same: median acknowledgement | 7.1, 8.2 s | 1.0, 0.76, 0.80 s |
| The leader killed every 4 s: lookups in doubt | 59, 58% | 0.05, 0.05, 0.04% |
| The same: p99 | 803, 705 ms | 8, 9, 9 ms |
| The same: acknowledgements | stopped at the first kill | median 0.18 to 0.24 s, 2.9 s at most |

`bench scale --quick` has one million hashes whatever the number of nodes. With 45 nodes, 0.88 and 1.16% of lookups were in doubt before, and 0.25 and 0.32% after. With 99 nodes on three cores it was 1.55% before, and 0.55, 0.60 and 0.42% after: there the nodes wait for a core. The leader sends and receives about a fifth more messages. We had no thousand machines to repeat the 4.2% on.

## Doubt: a second phase

| Option | Verdict |
|---|---|
| The leader promises a node in doubt that it will not publish for the next 100 ms | Not built. Every node still has to ask, ten times a second, and nobody answers during an election. |
| A node skips the second phase if its slice touches little | Not built. It needs an estimate of who looks up what, to save one round trip. |
| Having the target on disk promises nothing. Once all have it, the leader asks them to prepare, and publishes on their answers. | Built |

Dead nodes, slow disks and a new leader's wait now all fall in the first phase, where nobody is in doubt. Two things could still stretch the second.

**A node that is far away.** It is known by how long its last prepare took, and is asked first. The rest are asked once it has answered. A node that has missed a renewal is treated the same way.

**A node that dies between the phases.** The leader withdraws the prepare after 0.1 s. Ending a doubt is the dangerous direction, since the node's answer may still be on its way to a leader that would count it. So an answer names the prepare, a withdrawn one is never used again, and a node lowers its position only on a confirmed reply to a report sent after the last notice that set it. A broadcast only makes it ask for such a reply.

## The new leader: holders in the log

[We had rejected](publication.md#leases-belong-to-incarnations) writing leases to the log, because full disks would then stop lookups. But the new leader needs only to know *who* may hold one, not until when. So the log names an incarnation once, and renewals write nothing. With full disks only a process that has just started cannot get a lease, and it answers by asking the leader for each lookup.

We also thought of keeping the holders in the members' memory. A member that is killed every few seconds has forgotten them, which is the very case to be solved.

## The dead node: a shorter lease

Nothing proves that a silent process is dead: a closed connection does not, and neither does a successor with a copy of its disk. So the lease went from 4 s to 2.5 s. It has to outlast an election when a zone is lost, since a group with a dead node [cannot read from its peers](peers.md). In the simulation, 2,000 seeds of that left no instant at which a group had no node answering.

## What we got wrong

With two phases, a node must be alive *late* in the round. If nodes die every 2 s, some dead one always has a lease, and the old protocol's one round for each death became no round at all. We expected timeouts that grow fourfold to be enough. In the simulation they gave a median acknowledgement of 10 to 15 s. Now a round that has taken 5.5 s makes rounds hurry: they are prepared without waiting for silent nodes, as in the old protocol, until one is quick. That gave 2.9 to 3.3 s, with something in doubt for 70 to 80% of the time. Lookups in doubt cost a round trip, which is the smaller harm. ([A grace](grace.md) has since replaced this.)

One planted shortcut, a lease behind a proposed publication, was no longer caught by 600 random seeds. A node that has lost its lease must now be named in the log again, behind that very publication, which hides the fault. It has a scripted test now.

## Checks

We extended the Promela model of the reading rule with prepares, withdrawals, holders, elections, and replies that are lost or late. With two replies in flight at once it outgrew 5 GB, so it ran as two models. One has a single reply in flight, and restarts (5.7 million states). The other has two replies and a single step (1.6 million). Neither has an error, and each of six shortcuts fails: no prepare, no inherited holders, no enrolment, a lease behind a proposal, telling a node only the published position, and lowering on any reply.

## At 999 nodes, in the simulation

The first run had a median acknowledgement of 6 s with no fault at all. Every round took 4.5 s. The simulation charges each job of a member up to 3 ms, as if it wrote to a disk, and a member cuts and encodes 333 slices a round. Past 0.4 s each node also asks the next member, which multiplies the work. We lowered the charge to 0.3 ms for large clusters, about what a message costs on the small machines, and rounds took 0.12 s. The multiplying is real, though: a member that needs over 0.4 s for its share of a round makes it worse.

Lookups that asked the leader were then 0.45% with no fault, 0.67% with a node killed every 3 s and 0.74% with the leader killed every 4 s. The leader gathers reports for 10 µs a node before it looks at them, which is 10 ms here, and during a prepare everyone is in doubt meanwhile. It now counts the answers and acts on the last one at once: 0.30, 0.26 and 0.29%.

On real processes, with nine nodes and five members on four cores, 40,000 hashes and 1,500 lookups a second for 36 s: the median acknowledgement was 0.95 s with a node killed every 3 s, and 0.16 s with the leader killed every 4 s. Lookups that asked were 0.05 and 0.02%, and none was refused.
