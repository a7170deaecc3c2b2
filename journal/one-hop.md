# One hop

**Partly superseded:** the cost of a middlebox, by [silent-targets](silent-targets.md).

## The problem

At 1f2b03a every lookup went through a front, fronts [passed lookups to each other](passing.md), and each router held lookups for a beat of 4 to 8 ms. With 249 nodes and 8 small fronts, at 250,000 lookups a second, gateways had a median of 63 ms and apps 106. A bare program with no index behind it had 36 and 57 in the same topology. With gateways asking the nodes at once, it had 3 and 7. So the design was the limit, and no tuning of the code could have met 40 ms.

## Why the beat and passing were built, and then removed

[At two billion hashes](two-billion.md), messages and not lookups filled 72 one-core nodes, and gathering lookups took refusals from 15% to none. We concluded that messages were the thing to save. The beat and passing both followed from that, and both did save them: passing took 20 to 30% off the nodes.

But they saved the nodes' packets by putting every packet on a few fronts, and paid for it in the one thing that had a hard limit, the 40 ms. We had raced them only against other ways through the fronts, so we never saw the better topology. We also wrote at the time that passing "is no quicker", and kept it for a gain in CPU that no promise asked for.

What was right in the beat is that a busy node needs fewer and larger messages. A timer is a poor way to get that, since it also delays the lookups of an idle node, and needs rules for callers that wait for their answers. Replies now set the pace. Each grants room for 4, 2 or 1 unanswered requests, by the mean length of the node's queue over 100 ms, and lookups that find no room share the next request. The steps are coarse so that a reader cannot watch others' lookups through them.

3226b8d removed the beat, passing, probes and the askers' throttles. 1f2b03a is the last release with them.

## The races

Twelve one-core nodes, one 4-core front, two gateways and two machines of apps, each a virtual machine of its own. 2^26 hashes in 250,000 contexts, a seventh cached, during ingestion. A fifth of the lookups were the apps', and every answer was checked. Cells are p50 / p99 in ms, from one run each, and the hosts were shared with others.

| Gateways ask the nodes | Lookups a second | All | Gateways | Apps |
|---|---|---|---|---|
| 1f2b03a | 12,000 | 5.8 / 21.0 | 5.1 / 13.1 | 12.0 / 25.6 |
| One hop | 12,000 | 2.9 / 17.9 | 2.6 / 15.9 | 6.5 / 22.0 |
| 1f2b03a | 24,000 | 6.7 / 29.7 | 5.9 / 17.9 | 17.9 / 38.9 |
| One hop | 24,000 | 3.6 / 23.6 | 2.9 / 20.5 | 9.0 / 29.7 |

The medians halved, and the busiest node took 0.16 to 0.25 cores where it had taken 0.29 to 0.32. The p99 of all readers fell, but **that of the gateways alone was 3 ms worse.** Later runs had 7.8 to 10.2 ms there, without a run of 1f2b03a beside them.

**A stream, or a POST for each batch.** Both are in the product, since a stream cannot get through everything, so one build ran both.

| Lookups a second | p99, stream and POST | A gateway's cores, stream and POST |
|---|---|---|
| 12,000 | 17.9, 17.9 | 0.53, 0.99 |
| 24,000 | 23.6, 24.6 | 0.70, 1.15 |

The tail was the same, which we had not expected. The stream won on CPU, and on connections: by POST, each request that overlaps another needs a connection of its own. We chose a WebSocket over HTTP/2 and over a protocol of our own, without a race, because balancers pass it and a message is one write. The same stream runs from fronts to nodes, so batching and hedging exist once.

**Gateways that must use a front** were worse at first: 17.4 / 36.9 at 6,000 a second and 21 / 42 at 12,000, against 17.4 / 30.2 and 19.5 / 32.3 for 1f2b03a. A front granted the same room as a node, but its answers take a further round trip, so lookups spent most of their time waiting for room. With four times the room, three runs at 12,000 gave 4.9 to 6.5 / 13.3 to 16.1. Only one of the two gateways used the front in those, so part of that gain may be the lighter load.

## Wrong guesses and costs

- **A backlogged group looked like a lost one.** Serving the newest first leaves old requests open, so gateways turned to the next group, which forwarded to the same nodes. [The simulation](read-path-scenarios.md) found it. Only silence or failure counts now.
- **Streams went round a transport's `Dial`,** which is how programs reach Tor. That would have shown the reader's address. Such a transport now gets POSTs.
- **A middlebox that forgets a stream** costs a gateway with one URL one lookup of 4 s. 1f2b03a hedged on a new connection, and lost nothing. A ping after a short silence would mend it, and is not built.
- **A frozen group's lookups fail later,** after 2 to 2.5 s where it was 0.6, and then within 0.25 s. In return a pause of under 2 s fails none.
- The bare program was not run beside these races, and none had more than 12 nodes. [Larger runs](one-hop-at-scale.md) followed.
