# Hedging

**Superseded** by [one-router](one-router.md), and then [the-tail](the-tail.md).

## The problem

A frozen node accepts connections and says nothing. The worst second's p99 must stay under 40 ms through that. But a timer on each lookup also fires when all replicas are merely busy, and then doubles their load.

## Silence, not lateness

A busy node keeps answering something, if only with refusals. So the client hedges a request when the node has said nothing at all for 10 ms plus twice its usual time, and passes the node over until it answers a probe. Only the lookups of those first milliseconds pay. A request that is late at a node that still speaks gets twice as long. Hedges and retries after overload share a budget of a twentieth of all lookups, because a pause in the client makes every node look silent. Nodes forward by the same rule.

We did not build hedging by lateness alone to compare.

| 200,000 lookups a second, 3 nodes, two runs on a busy machine | p99 of that second |
|---|---|
| A node is killed | 2.7 and 2.6 ms |
| A node is frozen | 3.2 and 10.8 ms |
| The worst second, one lease after the freeze | 29 and 58 ms |

Neither run refused a lookup. Two earlier ones did, while the machine was busier.

We had expected the fault itself to be the worst second. It never was. Publication stands still until the lost node's lease ends, and then seconds of ingestion land in one round. Lookups in doubt wait for that write, 40 to 100 ms at worst in the second run, and no hedge helps because every replica does the same.

Two changes followed. Rounds were capped in size (26235bb). That left spikes when a node came back: it answered probes at once, and then forwarded a third of all lookups while it caught up. So a replica without a lease now says so in a header, and the client passes it over (d69c52a).

| p99 in ms, three runs each | A lease after the kill | A lease after the freeze | The killed node is back | The frozen one is | Worst second |
|---|---|---|---|---|---|
| Capped rounds | 113, 18, 22 | 30, 37, 11 | 72, 39, 28 | 30, 48, 25 | 113, 48, 42 |
| And the header | 14, 11, 18 | 15, 9, 11 | 9, 9, 6 | 5, 7, 7 | 32, 15, 18 |

None refused a lookup. The machine was also quieter for the second row, as its first two columns show: the header cannot have changed those. Nor do these runs show what the cap alone gained.

## Wrong guesses

- **A refusal speaks for the group.** To fail fast when a group is frozen, the client gave up on silent replicas half a second after any refusal. A fault test cut one replica off, which refused at once, while the other two stalled and then answered. Now it takes a refusal from outside the group, or from two replicas, and the client's own pauses do not count.
- **A silent peer is down.** A node gave up on a peer that was only working on a crowded key. It now probes the peer while it waits.
- **A timeout deserves a 400.** Go's transport dials spare connections. The node answered their silence with a 400, which the client could have taken for the reply to its next request. It now just closes them.

## What a retry must not say

An entry that does not open is final. A server that damaged one candidate and saw the bucket asked for again would know which one was wanted. For the same reason, "all contexts" is chosen beforehand. One test plays 15 kinds of honest, failing and lying servers on a simulated clock, and compares all traffic for three hashes of one bucket.
