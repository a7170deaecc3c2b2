# What a relay and an index could still learn

Four leaks were found in 1f2b03a, and fixing one of them uncovered an outage. Figures are from real processes on loopback, with a stand-in index where it had to misbehave.

## Replays and metrics

One sealed request, replayed 200 times while reading the find URLs' `/metrics`, gave its group in 10 of 10 trials and its bucket's size to the byte. Either half is a leak alone: exact counters show a single lookup on a quiet node, and timing shows a repeated one without counters. So both are closed.

**Who is loopback.** The obvious rule, the socket's address, gives metrics to the whole world behind a balancer on the same machine. Using the reader's address as admission does is right only if the operator remembered `--trusted-proxy`. So any trace of a proxy takes away the peer's own right: `Forwarded` fields, `Via`, fields that end in `-IP`, and HTTP/1.0, which is all that a bare `proxy_pass` leaves. Such a request needs a trusted peer, and every address in `X-Forwarded-For` allowed. A forwarded `127.0.0.1` is not loopback. Checking `Host` was dropped, since the reader chooses it. A balancer that only passes TCP on cannot be seen, and the security page says so.

The relay's own metrics had the same fault the other way round. Its counter rose when the reader had taken the response, so an index that polled it would have had the reader's speed back. They have the same guard. `/ready` and the layout depend on no lookup.

| Memory of requests | Why not, or why |
|---|---|
| A date in the request, as RFC 9458 suggests | A reader's clock tags it. |
| Two Go maps that take turns | Several times the bytes for each request, and a step in memory at each turn |
| A Bloom filter | It cannot forget one request at a time, and a rare enough false refusal takes about as many bits. |
| **Sets of 16 marks, oldest out, under a secret hash** | 4 bytes a request, one cache line, 0.2 µs. A new request is mistaken once in 130 million, and its reader tries again. |

A request is remembered only once it has opened, or garbage could push others out at no cost. The memory belongs to the process, not the keyring, which is made again for each shard map. Pushing a request out takes about 4 million others, each of which costs the front an X25519.

## A reader's speed

| The index's time to write 16 MiB | Reader at 4 MB/s | 12 | 40 | Hangs up |
|---|---|---|---|---|
| Streamed | 1.81 s | 0.63 | 0.23 | A broken write |
| Read whole first | 0.03 s | 0.02 | 0.01 | 0.01 |

Waiting for room in the relay's memory would have brought the leak back, since room depends on readers. So a response without room is read to its end and thrown away. An address may hold half as much as is free, which needs no eviction. Its weakness is that about twenty addresses that ask for the largest answers and never read can leave no room for others' large answers. Responses of the usual size are outside that budget.

We first thought that buffering was the whole fix. But both clients hedged one second after a try began, even while its response was arriving, so the number of copies of a large lookup told the index the reader's speed. The hedge now waits for a second of silence.

## Resending, and forgotten connections

An empty `Idempotency-Key` let net/http repeat a request on each idle connection: 51 copies, and now one. The relay also tried the next find URL after any error, and now does only if it never had a connection.

Those repeats had been what cleared dead connections out of a pool. Without them, four tries could meet four dead ones. A middlebox that forgets connections was worse already: a gateway behind an HTTPS relay failed 16 of 16 lookups, whichever hop was dropped.

| Option | Why not, or why |
|---|---|
| TCP keepalive or a user timeout | A proxy that still acknowledges defeats both. |
| HTTP/2 pings | Only the first hop has them. To fit a lookup's four tries they must give up in about a second, which kills live mobile connections. |
| Closing the silent connection | It fails the requests of a reader that is only slow. |
| **After a failure or 0.75 s of silence on a kept connection, later requests get new ones** | Nothing under way is harmed, and it is the same on both hops. |

For HTTP/1.1 that closes the idle connections. Replacing the whole transport, as HTTP/2 needs, would cost a distant relay hundreds of handshakes for one slow answer. The fetch of the pin needed a hedge too, or every reader without a pin waited 5 s behind it.

With a lookup every 0.4 s, none of 16 now fails. After a drop on one hop, two take 1 s. After both, two take 2 s and two 1 s. In a browser the connections are the browser's, and the TypeScript client can only try again.

## Preflights

In Chromium, 20 relayed lookups took 20 preflights, and now take one. `cache: 'no-store'` stays on GETs, where a stored ETag would mark the reader.
