# Readers that cannot hurt each other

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
