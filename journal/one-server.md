# One server behind every listener

At 1f2b03a there were four servers: the front's three in one, net/http under the relay, the workers and the tools, and
fasthttp under the gateway. Only the front bounded connections and waiting answers, and only on its lookup paths. So
`internal/web`, written for the new read path, now serves all of them. This entry is its review, the move, and the
figures. All are from three cores of a busy machine, over loopback, with the old and new programs in turn.

## The faults, before and after

| Case | 1f2b03a | Now |
|---|---|---|
| 16 connections pipeline `GET /health` at a node; 16 readers ask every 10 ms for 2.5 s | 404 answered | 2,827 answered |
| 200 HTTP/2 connections with 250 streams each and no window, at a front | grows by 300 MiB | by 21 MiB |
| The same with 9,000 connections, under a 1 GiB cap | killed at the 695th | grows by 335 MiB, closes 8,204, and answers |
| 800 idle connections at a relay and two workers that may open 400 files | all three deaf | all answer |
| 8 readers at 10 Mbit/s of a 7 MB answer, beside 20 new stallers a second | all 8 cut off after 0.7 MB | none cut off; 6 got it whole, and 2 an explicit 429 |
| 32 readers of a 35 MB answer at the gateway | grows by 2,792 MiB | by 93 MiB, in the same 2 s |
| 8,000 handshakes from 8,000 addresses at a node on one core: connected readers' p99 | 761 ms | 14 ms |
| The same from one address | 19 ms | 12 ms |
| A middlebox forgets the connections of a gateway that has one URL | no lookup fails, and none is slow | none fails, and one takes 4 s |
| h2spec 2.2.1, strict | 7 of 146 fail | none |

The gateway's growth depends on its cores: for a 10 MB answer it was 54 to 62 MiB with two or three, and 71 to 193 with twenty or more, where lookups share no request. Its test now has both.

The first case was reported as refusals. Readers who wait for each answer only saw it as 90 ms for each lookup, with none refused.
The middlebox case got worse: the old client hedged on a new connection, and a stream has to be given up first. With several
URLs a hedge goes to another one, but a middlebox may have forgotten that stream too.

## What the review found

**Memory that was not counted.** An unsent answer was one slice, cut from the front. A client that took all but the last
byte of each was charged one byte and kept the whole array alive. Backlogs are now pieces of 16 KiB, which also packs
tiny writes such as the answers to pings. An HTTP/2 stream counted nothing once its request was read, though 32,768
connections can have four million. A handler of net/http could write without limit into its buffer. And the bounds were
constants, of which the connections alone could fill 1 GiB. They now follow the container's memory.

**Who counts as stalled.** The clock ran from when a connection last held nothing. A balancer's connection always holds
something, so it looked stalled for hours, and was the first to be closed. It now runs only while the server waits for the client.

**Slow readers that never stall.** Seven connections that each take a 30 MB answer at 100 kB a second would not count as stalled, and would
fill the room for large answers for five minutes. Closing them would also close honest readers on thin links. So a
rule like the relay's moved into the server: an address gets no more once it holds as much as is free.

**Pipelining passed for an overload.** A request's arrival was the time of the read that brought it. The tenth of a pipelined
run had thus "waited" for the nine before it, and such lateness counts toward refusing everyone. It now arrives when the last is answered.

**A storm of handshakes still got readers refused.** We had guessed that a turn before the costly part of each was enough, and a test in
memory agreed. On real sockets 470 of 664 lookups were refused, and the p99 was 1.5 s, far worse than at 1f2b03a. The queue had
seen 12,000 jobs for 8,000 handshakes. A connection whose hello is there before its goroutine runs looked as if it had been working
since it was accepted, and took a turn, in a new share of its own. New shares start at the queue's virtual time, so a stream of them keeps that
from moving, and a reader who has ever been served is never next. Those turns now come out of the handshakes' share: 0 refused of 2,697.
The same could happen among the connections of one address, if new ones bring first requests faster than they are served.

**Protocol.** fasthttp takes `Transfer-Encoding: identity`, folded lines, and a length beside chunks, which are now refused. It also adds
trailers to the header, where one could pass for a proxy's `X-Forwarded-For`. Paths were cleaned in HTTP/1.1 and not in HTTP/2. HTTP/2 lacked most
checks of a stream's state, never said `100`, took the first of two equal settings, did not acknowledge a smaller header table, and closed
idle connections without naming the last stream. Resetting a stream after a 413, as RFC 9113 allows, made curl 7.88 lose the answer, so the rest is read and dropped.

**Left as it is.** A flood of pings from a client that does not read is bounded only by the memory of all, and is then the first
to be closed. A limit of its own would be a second mechanism. A panic in a handler of net/http is a 500, as it was. One on the lookup path stops the
process, since it may hold the queue's state. The fast paths send no `Date`: their answers may not be stored, or give their own age. (They now copy one that is encoded once a second, since RFC 9110 requires it.)

## The gateway

Lookups a second on one core. The machine's speed changes twofold within seconds, and runs of 3 s in turn ranked the
programs differently each time. So each figure is ten bursts of 6,000 lookups, with the four programs taking turns on one cluster.

| Program | Run 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| 92966d8 | 27,800 | 32,600 | 36,600 | 34,900 |
| 1f2b03a | 25,100 | 31,100 | 33,100 | 32,100 |
| Callbacks on the shared server | 26,500 | 34,600 | 33,000 | 31,300 |
| And gathering | 31,100 | 37,600 | 40,200 | 34,600 |

We expected most from dropping the goroutine's wait and fasthttp's responses, and got 3%. System calls are 57% of the profile. The responses' writes
are 33%, and must stay. But 14% was writes to nodes: each look at the network freed twelve places for requests, and the next twelve
lookups left alone. `Client.Gather` holds back the lookups of one pass of the queue, half a millisecond at most, and gains 15%. An idle gateway's
pass has one lookup, which waits for nothing. With hundreds of nodes few lookups share one, so it will gain little there. Building an answer
takes 1.9 µs, as at 1f2b03a, with the query's parsing now included.

An answer's size is not known before it is fetched, and what the gateway asks must not depend on what it has found. So there is no limit before the
request. Buckets that wait to be opened are bounded in the client, by their own size. Text is made as the reader takes it. That leaves the records, at 128
bytes each for each reader. Refusing readers past the bound would fail most of a crowd at one popular block, and Kubo does not ask again.
Waiting would hold up the client's other answers. So readers whose lookups gave equal records share them.

## The relay

Sending a large response on as it comes would need no spool. But encrypting for a reader who is there takes longer than dropping bytes for one who has gone, and
the index would see that in the pace of its writes. So the response is still read whole. It is then handed to the server, and the request leaves the relay's
gate. A reader that stalls thus holds only memory, for which it is closed, where it used to hold a place for 15 s.

| µs of CPU a lookup, TLS on both hops | 1f2b03a | Just before the move | Now |
|---|---|---|---|
| Readers speak HTTP/2 | 146, 148, 158 | 155, 154, 180 | 93, 103, 119 |
| HTTP/1.1 | 129, 128, 179 | 144, 121, 136 | 129, 135, 129 |

HTTP/1.1 gained nothing that shows through the noise. Over half of what is left is net/http's client toward the index, with three goroutines for each request.

The relay's gate and the workers' stay. They bound requests that wait for another machine, thousands at a time, and the queue's slots are for a few
that work. The workers' now leave places for other addresses.
