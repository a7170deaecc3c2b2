# When some dead node always has a lease

## The problem

A publication needs every leased node to have prepared. A dead node keeps its lease for 2.75 s, so if one dies every 2 s there is no moment at which all can answer.
[The earlier answer](prepare.md#what-we-got-wrong) was to prepare early and wait: a node that dies after it has prepared is no obstacle. But everyone else was then in doubt for seconds.
At 999 simulated nodes 47% of lookups had to ask the leader, and 58% when we ran it again on the day's seeds.

## Options

| Option | Verdict |
|---|---|
| Shorter leases while nodes are dying | Not built. If the leader died next, as when a zone goes, every node would refuse everything until the election was over. |
| A prepare that takes effect at a stated later time | Not built. Clocks may differ by a tenth, so a prepare for 2.75 s ahead must start 0.27 s early: a tenth of each round in doubt. |
| A node always doubts what it has on disk once a renewal is 0.25 s late | Not built. Every election, and every pause of the leader, would put the open round in doubt. For a change of address that is a fifth of all buckets. |
| **The same, but only while a round is waiting for a silent node** | Built |

So a grant has two lengths. The lease says how long the node may answer. The *grace* says how long it may go by its last prepare, after which it doubts all that it has on disk.
They are equal until a round finds an overdue node with a lease, and the grace is then 0.75 s. A living node renews in time and notices nothing. A node that dies with the target on disk counts as prepared 0.825 s later.
It costs one bit in a reply and no message.

Silence counts toward no majority, so peer leases and pairs needed no change.

## The roll call

By arithmetic the grace alone would have left about 5%. The first node's lease ends 2.25 to 2.75 s after its death, when the second has been dead for too short a time to be missed.
The prepare then goes out, and is withdrawn after 0.1 s, in nearly every round. So a round that has waited first asks the nodes to prepare for nothing new. That needed no code in the node. We did not measure the grace without it.

If three calls each miss a node, deaths come faster than graces end. The round then prepares and waits, as before, but for 0.8 s and not 2.75.

| 999 nodes, one killed every 2 s | Lookups that ask | Median acknowledgement | Worst |
|---|---|---|---|
| Before | 58% | 2.9 s | 8.7 s |
| Grace and roll call | 0.42% | 2.9 s | 4.7 s |
| And [rounds a second apart](thousand-nodes.md) | 0.41% | 2.8 s | 4.5 s |

With no fault 0.28% ask.

## What we got wrong

A node counted as overdue after 0.75 s, and its grace was over after 0.825. With a death every 50 ms some node was always between the two, overdue nodes are asked first, and the round never asked the rest. The two times are now one.

Our first scenario for the planted shortcuts cut a node off and then advertised once. It caught four of six only at seeds 193 and 200: the round that waited held just the announce, which changes no answer. With advertisements on both sides of the cut, the first seed catches all six.

## Checks

A Promela model has one node, two steps, grants that run out in flight, two replies and a broadcast that may be lost or overtaken, withdrawals, roll calls and elections. It has 3.0 million states and no error.
Each of six shortcuts fails: no doubt after the grace, no wait for it, counting a node that lacks the target, publishing on a roll call, a grant that tells only the published position, and a new leader that forgets earlier graces.
With numbered prepares it did not finish in ten minutes, so a message says only whether it names the open one. Restarts and peer leases are left to the simulation.
