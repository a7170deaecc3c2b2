# Readers that cannot hurt each other

**Partly superseded:** the limits, accounts and pacer, by [one-queue](one-queue.md); the bounds on memory, by [one-server](one-server.md).

## The problem

At 92966d8 a node shed whichever request had waited longest, and worked a request through to its end before it sent anything. A review showed what one reader could do with that:

- 128 connections that each sent 1,024 ordinary queries and never read shut a node for 30 s, because their lookups counted against one limit of 131,072.
- 1,000 such connections took it from 194 MiB to 2.8 GiB.
- One request of 3 kB drew 100 to 300 MB.

## Options for sharing the cores

These were weighed on paper, and the third was built.

| Option | Against it |
|---|---|
| A token bucket for each reader | It needs a guess at the machine's capacity, leaves cores idle, and a gateway is 1,000 times an app. |
| A fair queue before a fixed number of workers | The scarce thing is often a node's core or disk, not the front's. And in Go the real queue is in the kernel and the run queue, before any code of ours can order it. |
| **Keep shedding by waiting time, and give each reader its own limit** | It acts only after 200 ms of standing queue. |

A reader's limit is 10 ms divided by the square of how busy it is. Our first thought for "how busy" was its work over the mean reader's. With 10,000 apps in the mean, an honest gateway is as far above it as a flood is, and both would be refused alike. So the reference is the reader that an average *piece of work* belongs to. Whoever causes most of the load is then at 1, and holds the queue at 10 ms. Anyone less than a third as busy may wait over 90 ms, so it is never refused. As the busiest lose work they rank lower, and the shares even out. The same ratio is taken among an address's connections, and the two are multiplied.

In a model of one core (`TestTheBusiestReadersAreRefusedFirst`), modest readers with half of the load lost nothing beside floods of three times the capacity, from one connection, from 5,000 of one address, from one IPv6 network, or from behind their own address.

**The model had no run queue, and that was our wrong guess.** On a real one-core front, 200 connections of one address put honest readers' median at 100 to 220 ms, although their requests were being refused: a refusal also takes its turn. [The independent check](read-path-check.md) found it and added the pacer, which is the second option, for heavy addresses only.

## Flow control

A request is now pulled, one frame of 256 KiB at a time, by the goroutine that writes it. A reader that stops reading stops the work, at the nodes too. `TCP_NOTSENT_LOWAT` keeps the kernel from taking megabytes first. In the test such a reader costs about 170 scans of its 1,024.

We kept the old limit on lookups under way at first. The new test then failed at exactly the 129th reader, as the review had. Lookups that wait for their own reader now count as memory only, and memory is freed by closing the connections that have stalled longest. Refusing newcomers instead would hand the front to whoever came first.

One trap was found by reading: a large lookup holds one of a few places until its answer is in a frame. If it ran beside the rest of its request, a reader stalled on an earlier frame would keep that place for 30 s. So large lookups start only when nothing else of the request is waiting to be sent.

## Readers that come back

At full size, `neighbours` had a p99 of 344 ms. Its readers that never read each held over 400 kB, so the node closed them for memory, and they came back with a new handshake: 35,000 connections in a minute. A new connection also had an empty account, so it ranked as the least busy, and a gateway on the same address was refused in its place.

| Change | Effect |
|---|---|
| Frames of 32 KiB until a connection has taken 1 MiB, from a pool of small buffers | 12,100 connections in 20 s became 3,000, which is the timeouts alone. The usual second's p99 fell from about 30 ms to 10. |
| An address's connections of under 2 s share one account | In the model, a gateway beside such a flood got none of its lookups before, and gets all now. |
| Pools for the memory of large answers | A node collected about every second instead of three times a second. |
| Behind fronts, counting a waiting bucket at its own size and not the whole answer's | 7,400 connections in 10 s became 3,100. |
| Behind fronts, resting the places for wide lookups | Twelve nodes had fed the fronts faster than one node's rest allows. The fronts went from 2.7 or 2.9 cores to 2.3 or 2.4. |
| Letting a heap grow by 256 MiB or 30%, not double | A front's peak went from 789 MiB to between 670 and 752. |

With the first three, on a machine of its own with 2^23 hashes and 55,000 lookups a second, two runs of 15 s had 57 and 24 ms, no refusal, and a peak of 849 MiB. The miss was the second in which 2,000 handshakes come at once, at 104 ms.

**What is left:** a gateway opens more connections when its answers are late, and on a shared address those count with the flood's. On five overfull cores that got up to 6,300 of its lookups refused in the first seconds, in about half of the runs. We found nothing by which to tell the two kinds of new connection apart.

## Late instead of refused

The target is that under 1% of what is not answered in time is late rather than refused. For apps it was 1.6 to 6.4%. There were three causes.

1. **Limits are relative.** Beside one much busier reader, or for ten seconds after a burst of handshakes, every app ranked as modest and might wait 500 ms. Refusing the busy one then frees nothing. So a second stage caps all limits at 20 ms, once most lookups are served later than that although within their limits. Capping always would refuse modest readers whenever the queue of a flood jitters.
2. **Shedding lapsed** after 200 ms without a refusal, as when another process left the cores for a moment, and took 200 ms of late answers to start again. A longer calm would let ordinary jitter keep it on for ever. Now it starts again after one late window, if that comes within 2 s. On two cores the late share went from between 2 and 14% to 0.2%, at a slightly higher offered rate.
3. **The first 200 ms** of any overload are late, because a burst looks the same.

Three nodes that held 60,800 a second were offered 120,000 for 20 s: 59,500 a second were timely, and 0.01% of the rest late. That run followed a warm-up at the same rate. From a standing start, at 100,000 for 15 s, 14,284 lookups were late in the first second and 52 in the others, which is 2.8%. The second stage has since lost one window of its delay, which we did not measure.
