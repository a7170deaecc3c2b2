# A busy front gathers its requests

## The problem

[One hop](one-hop.md) removed the beat, and left batching to the room that replies grant. Apps then cost more than at 1f2b03a: [77 to 85 µs in the front against 58 to 73, and 38 to 43 in the nodes against 20 to 31](second-figures.md). We had guessed at smaller batches, and at the fourfold room of fronts. The room of fronts has no part in it, since apps have no stream.

At 30,000 lookups a second both fronts already had the least room, 1, while every node granted 4. One unanswered request at a time gathers only what comes during one round trip, and a node answers in under a millisecond. So a request held one or two lookups until the cores were full, and batches grew only once it was too late for the tail. Sending requests was 15% of the front's profile and reading replies 4.5%, and over half of a node's time on lookups went to messages and waking.

## What was tried

`lookup-apps`, 6 cores, on a machine whose load average was 35 to 50. Its speed changed by a third between runs, so where we could the two variants ran at the same time as the two fronts of one cluster.

| Variant | Result |
|---|---|
| Requests to a node 4 ms apart while the room is 1 | Sending fell from 15% of the front's profile to 7.9%, and reading from 4.5% to 2.9%. Nodes took 41 µs for 55. |
| The gap follows the mean wait for a core, times 2 or 4 | That wait was only 0.2 to 0.8 ms, so gaps were mostly 1 to 3 ms. The front with 4 took 8% less than that with 2. |
| A fixed gap of 4 ms, at 40,000 a second | Front 69 µs, nodes 26, median 5.4 ms |
| 8 ms | Front 60 µs, nodes 19, median 7.9 ms |

We took 6 ms, between the two. A target that has had no request for that long gets a lookup at once, so among hundreds of nodes few wait. Second tries and hedges never do.

**Callers that await each answer** are the trouble with any timer. Sixteen of them can bring a front's room to 1, and would then get 16 answers in each gap while it idles. The second variant was meant for that, since its gap is about one round of the ready connections. But by their waits alone such callers look just like a front that is half busy, which is where gathering pays. What tells them apart is how many readers are *not* waiting. So a lookup gathers only while the open ones are fewer than half the connections, and one that may not takes the others along. Streams carry many lookups each and so seldom gather, but they come in batches already.
