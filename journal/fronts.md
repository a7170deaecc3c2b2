# What a front does with a lookup

**Partly superseded:** whom a front asks, by [passing](passing.md) and then [one-hop](one-hop.md); its server, by [one-queue](one-queue.md).

[The front's role](front-role.md) says how fronts join a cluster, and [fronts or HAProxy](fronts-or-haproxy.md) why there are any. This is about the work inside one. All figures are single runs on virtual machines, whose speeds differ by up to twofold.

## Joining less

The first front asked nodes with its newest version of the records. For each gateway it then decoded the bucket, looked up every generation, and wrote the bucket again. That was 44% of its CPU at 600,000 lookups a second offered to two fronts, and nearly always gave back the bytes that had come in.

| Option | |
|---|---|
| Scan each bucket for generations that changed since the gateway's version | Still a pass over every entry, and any change of a provider sends all of them the slow way. Not built. |
| Ask with the oldest version among a batch's readers | Couples readers: one stale gateway makes everyone's answers whole. Not built. |
| **Ask with the front's own version of 2.5 s ago** | A named record is then the same in every later version, so a gateway with a newer copy gets the bytes unread. Records that changed in those seconds come whole. |

With it, two 4-core fronts took 2.5 cores for 400,000 lookups a second, about 6 µs each. The first version had taken about 9, by its profile at a like rate.

## The collector

At 10,000 apps' lookups a second on one front, the one-second p99 jumped from 10 ms to between 30 and 80 every two or three seconds. We suspected the virtual network. `gctrace` showed a cycle each 2.5 s that took 40 to 50 ms, most of its CPU in assists, while the heap grew by one megabyte. Each of 5,000 connections' goroutines starts a cycle without credit, and pays for a whole chunk of marking at its first allocation. So for the length of a cycle every request cost several times its usual work.

An exchange and its buffers are now reused, and routed lookups are made 32 at a time, so that most requests allocate nothing before their answer is sent. We did not repeat the trace afterwards. A larger heap goal would also help, but it would multiply the memory of a thousand nodes on one machine, and of a front under a flood.

## Asking the node, or the preferred front

A client that follows the layout sends each node's lookups through one front. An app reaches any front, so with 12 fronts and 72 nodes its lookup nearly always travels to the node alone. 5d09c92 lets a front pass such a lookup to the front that its slot prefers, which adds it to a batch.

Two billion hashes, 200,000 lookups a second from gateways and 50,000 from apps, two steps of 20 s each:

| | Nodes' busy cores, of 72 | Fronts', of 48 | p50 | p99 |
|---|---|---|---|---|
| Ask the node (kept) | 44.0, 42.5 | 30.3, 30.8 | 17.4 ms | 55, 58 ms |
| Go through the preferred front | 30.6, 29.3 | 31.1, 30.9 | 20.5, 20.0 ms | 58, 68 ms |

**The race was not fair:** the second pair ran without the stream, because the workers had been stopped by mistake. Even with that help it was no quicker. It does spare the nodes, by at most 30%, and it adds a hold, a round trip and a second front that can fail. So a node's messages still grow with the number of fronts, up to one for each app's lookup. [A fair race](passing.md) later went the other way.

## Where an app's lookup goes

A front that answered most of 45,000 lookups a second from 5,000 TLS connections, on 3 cores with six nodes, took 44 µs for each:

| | µs |
|---|---|
| System calls, mostly the write of 7 kB on loopback | 14 |
| Finding and reading 33 records | 7 |
| TLS | 4 |
| Building the frame | 1 |
| Deadlines, allocation, the scheduler, fasthttp and the mesh, none above 2 | the rest |

The profile is flat, and much of it is cache misses on a connection that was last used 100 ms ago. On a busier host the same code took 116 µs, and the lab's apps, which do little, took about as much as the front.

**A refusal costs nearly as much as an answer,** since the connection, TLS and the system calls are the same. Past its capacity a front with lone lookups therefore answers almost nothing: 1% of the held rate at twice that rate. Delaying refusals would slow real apps down, but not an open-loop load, so we could not have measured it, and did not build it. Batches do not have this problem.
