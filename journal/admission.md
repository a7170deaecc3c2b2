# Admission

**Superseded** by [sharing](sharing.md), and then [one-queue](one-queue.md).

## The problem

At three times the rate that a cluster holds, it should still answer most of that rate within 40 ms, and refuse the rest at once. A pause must not cause refusals. Capacity varies a hundredfold with bucket size and cache, so no fixed limit on rate or concurrency fits.

## Where the queue is

We first meant to time the wait for a semaphore of one slot per core. That wait would always be zero: a handler that never blocks runs only when a core is free, and then finds a free slot. The queue is in socket buffers, in epoll and in Go's run queues, before any of our code runs.

The kernel knows when a connection last received data (`TCP_INFO`), and with HTTP/1.1 that is this request. So one system call gives the whole wait, to a clock tick. It costs 4% of a node's profile for stock requests, and nothing visible for batches. Other systems get only the limit on open lookups.

## When to shed

Refusing whatever has waited 10 ms would turn every pause into errors. So a node sheds only a queue that stands for 200 ms. The first rule (dbe0da3) asked that every request in that time be late. Go's scheduler is not fair, so a few timely ones could reset it, and in one run at 1.44 million lookups a second it refused 314,000 while 1.5 million were answered late. That run was on a swamped machine, so it is not proof. The rule is now most lookups (d144a15).

## The client's share

A refusal still costs both sides a request, and the client a retry. So a client that has a whole request refused cuts what it has under way to that node by a quarter, grows it back slowly, and fails the excess itself.

| 1.2 million offered a second, 6 server cores, one 4 s run each | Answered within 40 ms, a second | Share of the rest refused |
|---|---|---|
| The node's gate alone | 291,000 | 90% |
| With the client's throttle | 535,000 | 89% |

That is more than the 400,000 or so that the cluster held, because batches are full. On a quieter machine, 1.35 million offered gave 624,000 timely answers against 450,000 held, and 93% of the rest were refused. The others were answered late, which misses the aim that all be refused.

The throttle's first floor was 32 lookups. When other jobs took half of the servers' cores, waits had nothing to do with load, the limit kept falling, and it did worse than no throttle: 43,000 timely answers a second against 73,000. The floor is now 128. We did not repeat that run.

## Crowded keys

A hash in 26,000 contexts costs milliseconds even when cut to 64 a provider, and would hold up the 255 lookups that share its request. A node remembers keys that had over 2,048 entries, and moves lookups that meet one to a line with a single worker, where those that ask the same share a scan. With 50 such lookups a second among 200,000, the others had a p99 of 11 ms and the crowded ones 33 ms. The first lookup of a crowded key is not yet known as one.

At 1,000 a second the lab's checker, which takes 2 ms for such an answer, swamps the generator. So for that rate we checked one crowded answer in 50, with 50,000 other lookups a second on 3 busy cores. Nearly every lookup got a scan of its own, of about 3 ms, and the line took 26% of the nodes' CPU. A pause of 10 ms between two scans for the same key cut that to 14%.

| Three runs each, the last while profiling | Median of the crowded, ms | Their p99 | p99 of the others | A node's memory, MiB |
|---|---|---|---|---|
| No pause (d440b7e) | 14, 8, 27 | refusals, 96, refusals | refusals, 39, refusals | 229, 187 |
| The pause, and buffers of the line's own | 18, 14, 19 | 86, 60, 180 | 43, 23, 82 | 131, 134 |

Those cores were nearly full, so this shows the direction and not what a quiet node gives.

Such refusals say nothing about the node, so the throttle ignores a request that was only partly refused.
