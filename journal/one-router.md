# One router

**Partly superseded:** the pace, by [one-hop](one-hop.md); hedging and probes, by [the-tail](the-tail.md). There is still one router.

## The problem

The client and the forwarding node each chose replicas, batched, probed and hedged, with code of their own. [Hedging](hedging.md) and [forwarding](forwarding.md) tell how each came to be. They had drifted apart, and fronts would have made a third. A review confirmed these stalls at 92966d8:

| Stall | Cause |
|---|---|
| After two lookups in doubt, the rest of a request waited for the catalog: 0.1 ms became 800 | A guess that saved a second scan while a large provider's record changed |
| The forwarder stayed with a replica that took 45 ms while two were idle | Only the client compared delays |
| Four timers of 2 ms stacked on one lookup | The client's hold, the forwarder's hold, and a wait for stragglers at each of two nodes |
| A balancer counted as one node | One slow backend made the only URL suspect, and there was nobody to hedge to |
| A frozen group took up to 2.2 s to give errors | Each lookup found out again for itself, first at the client and then at a neighbour |

## What we built

`internal/route` is the client's logic, made generic over the query and blind to answers. A transport is one function that starts a request, and reports `Heard`, `Answered`, `Refused` and `End`. The HTTP client and the mesh are the two transports. One flag differs: inside the cluster, silence alone may end a lookup.

A node now answers other processes from its own replica only, and replies at once, even if all it can say is that it lives. That removed two of the four timers, and the guess about doubt. A second scan costs 3 µs now, so it is no longer worth avoiding.

**One ticker instead of a timer for each request.** It also gives a clock that advances by 2 ms a tick at most. A router whose own process stood still for 50 ms therefore does not call all its targets silent on waking.

## The pace

A message costs both ends as much as ten lookups on loopback, and far more between virtual machines. So a busy router holds lookups. The question is for how long.

| Rule | Gateways through 2 fronts to 12 one-core machines, 200,000 a second | Node's CPU a lookup, gateways on one machine |
|---|---|---|
| Three times the target's delay, from 2 to 6 ms | p50 13.3 ms, p99 22 | |
| As long as requests queue there (delay less the quickest ever), from 2 to 8 ms | p50 9.7 ms, p99 19 | 11.6 µs at 150,000 on 3 cores, about 4 of them for requests |
| The same, from 4 to 8 ms (kept) | | 10.9 µs at the same rate, which was then held |

Each is one run, and the last two are of different builds. The second row also has [buckets passed on unread](fronts.md), which saves CPU and little time.

The first rule takes distance for congestion. Between machines 2 ms apart it sat at its upper bound at any load, on both hops. The second holds longer only where holding helps, but with a floor of 2 ms it let 32 gateways send a node 16,000 requests a second.

## Callers that wait for their answers

A pace is pure loss for eight goroutines that each call `Find` in a loop: nothing else can arrive while they wait. So pacing starts only once two lookups have overlapped, and stops for a second when holds keep ending with nothing new. Our first version counted every empty tick against it. One pause of 4 ms in an otherwise busy reader then switched pacing off for a whole second, which a test with two bursts showed: 296 requests where 25 were due. It now counts each run of empty ticks once.

## What the tests found

- **Queued lookups were not watched.** Holds double while a target is silent, up to a second, and a lookup that waited there was neither hedged nor ended. A frozen group's first errors took 1.5 s. Now they take under 0.6 s, and later ones no time.
- **A slow replica that keeps talking** is never silent, so its lookups waited for twice the hedge delay, which had itself grown with the replica's slowness: 28 ms. They now wait 10 ms more than the hedge delay.

## Not built

A limit on the client's own standing queue, such as fronts have for nodes. When the network is what is full, no server refuses anything, and gateways get late answers instead of errors. That is how we read a median of 72 ms at twice the rate that two fronts held, with a core of each idle. But the same rule would fail a `find --file` on a slow line that succeeds today.
