# What a silent target costs

[Without probes](the-tail.md), real lookups find out whether a target is there. That was dear in two cases.

## A middlebox forgets every stream

A hedge goes to another target, whose stream has been forgotten too. So the lookup waited until a stream had been silent for 3.2 s, and was closed.

| Option | Verdict |
|---|---|
| A ping on each silent stream | Not built. A busy node is late with its pong too, and closing its stream would make it busier. |
| Close streams sooner | Not built. A pause of 2 s would fail lookups that now only wait. |
| **When no target at all has spoken for 250 ms, ask one given URL on a new connection** | 126da2f. While any other target answers, the fault is the node's, and nothing is opened. |

On a simulated clock, with the streams forgotten three times, the first lookup afterwards takes 0.28 s. Without the rule it takes 3.85 to 3.95 s. Both are the same with one URL and with the nodes', and in two runs each. Where every stream is silent because the client itself stood still, that one server gets its lookups until the first reply is read.

## A zone stays cut off

A target that has failed is left for a second, and then gets a lookup again. One that refuses the connection costs that lookup a round trip. One that is silent costs it the wait for its hedge, every 3 or 4 s. With 333 such nodes that is about 100 lookups a second for each asker, of a gateway's 6,250 or a front's 3,000. So for as long as the zone was away, the p99 would be a hedge's. We found this by reading: the simulation's lost zone of a thousand nodes had lasted 0.6 s.

| Option | Verdict |
|---|---|
| Leave a failed target for longer each time | Not built. A zone that returns would stay idle as long. |
| Fail a lookup at once while its stream is being opened | Not built. After a short cut, all three replicas would fail it. |
| Ask every replica until one has not failed | Tried. It triples the load just when all have failed, and [the test of a bucket's traffic](../client/client_test.go) saw the three requests in a different order each time. |
| **Until a failed target has spoken, its lookups also go to one that has not failed** | ae64c3b. It needs no new state, and a few more queries for each failure. |

With 999 simulated nodes, from 2 s after the zone's loss, a gateway's p99 is 2.0 ms, as before the loss. Without the rule it is 13.6. The first second still has 15 to 16 ms. [The run on separate machines](thousand-machines.md) had the rule, and none was made without it.
