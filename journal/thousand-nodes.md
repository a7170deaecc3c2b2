# What a thousand nodes cost the leader

On the small machines a packet costs 100 µs or more, and one thread carries all of a machine's traffic. So we counted the leader's messages, with 999 node processes on five cores, and the three members, a worker and the providers on a sixth.

## What we found

| At first | Messages a second, in and out |
|---|---|
| Renewals | 4,000 |
| Confirming the lead for those, with three members | 7,200. Each renewal that found no confirmation under way began one. With a round trip of 3 ms it would be 1,300, and twice that with five members. |
| Rounds 0.5 s apart, by arithmetic | 10,000, and 1,300 for its share of the feeds |

We expected the leader's scans of all nodes to matter. They were a fifth of its 0.43 cores, and half of that was reading the clock, which was a full system call. Sockets were a third.
An idle node takes 0.3 to 0.8% of a core, as the host is more or less busy, half of it Go's monitor thread, which any ordinary system call wakes. It has 14 to 27 MB of heap.

## Changes

| Change | Why |
|---|---|
| Replies wait for the next review, 10 µs for each node, and share one confirmation | At most 100 confirmations a second |
| Rounds are 1 s apart at this size | Half the messages. In the simulation the median acknowledgement rose from 0.28 to 0.46 s, and the worst from 0.8 to 1.4, against a target of 5. |
| The clock is read by a raw system call | It cannot block, and lookups read it too |
| A node sends its two peers a message every 10 s, and so do followers to each other | They used to talk only after a fault. The catalog counts as away 0.5 s before the lease ends, and in that time every node would shake hands with both peers. On a network that forgets idle paths, the first packet can take seconds. Not measured. |
| A fetch waits twice as long as the last took, and at least 0.4 s, before it goes to the next member | Members that needed longer [were asked for every slice twice](prepare.md#at-999-nodes-in-the-simulation). Not measured by itself. |

| Weighed | Why not |
|---|---|
| Grants that ride on a round's notices | It saves a fifth of what is left, and a broadcast would need a confirmation first, which lengthens doubt. |
| No broadcast when a round opens: nodes learn of it as they renew | It saves a tenth, for 0.5 s on every acknowledgement. |
| Nodes never fetch from the leader | It saves a twentieth with five members, and moves connections during an election. |

Afterwards an idle leader of 300 nodes had 1,570 messages a second, of which 1,200 are renewals, and a follower 250. With 999 nodes a follower had 640, where it had had 3,600.

**Neither run of 999 shows how fast such a cluster is.** In the first the members' core was full: the lead changed twice, and acknowledgements took 3.4 s at the median and 6.5 at p99.
In the second the nodes had four cores of a slower host, which they filled even when idle. They missed renewals, and acknowledgements took 25 s. With 300 nodes on those cores they took 1.4 s, and 3.2 at p99.

## What a round costs a node

48 nodes with no lookups took 0.7 to 0.85 cores for the standard stream. A fifth was the estimate of the index's size, which sampled the store after every write. Most of the rest is being woken.

| In turn, two runs each | CPU of a node, ms a second | Median acknowledgement, ms |
|---|---|---|
| Before | 14.3, 15.1 | 153, 163 |
| An estimate only after a removal, or once a 64th has been added | 12.3, 12.9 | 184, 166 |
| And rounds 192 ms apart, not 125 | 11.1, 11.5 | 200, 206 |

The gap was first 1 ms for each node, which changed nothing below 125 nodes. Work goes with nodes over the gap, and delay with the gap, so it now grows with the square root: 0.26 s at 72 nodes, 0.48 at 249 and 0.99 at 999.
