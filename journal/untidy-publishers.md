# Publishers that fail, limit and cache

**Problem.** A chain of 2,000 advertisements whose publisher answered every 50th request with 503 had nothing indexed after 120 s.
Each failure ended the round, and the wait before the next was a quarter of the time since the first failure, although the walk advanced.
Entries that a later advertisement removed held the chain for good if they answered 504, other bytes, or never.
And nginx gave two heads of one second the same ETag.

**Kept: retry inside the fetch, behind one pacer for each address; never send `If-None-Match`; ask past caches with a random query.**
The same chain now takes 1.1 s on a local cluster (`TestUntidyChains/flaky_publisher`).

## net/http again

Our own transport and the busy-polling ([fetching](fetching.md), [replay](replay.md)) are gone in 1330df4. They gained only on loopback, and HTTP/2, `/tls/sni` and `GZIP` failed.
I expected the walk to pay for that. On an idle cluster on three cores it took 152 and 156 µs an advertisement. The figures with polling, 157 to 234, were under load, so this is no comparison, but nothing was lost that matters at 20 ms.

One mistake came with it. I set the idle connections for a host to 32, the requests that one publisher gets at once. A load of 420 publishers from one host on separate machines then stalled for 30 to 60 s at a time:
connections churned until the ports ran out. Loopback reuses such ports, so nothing here showed it. The limit is now 8,192, and a test counts connections.

## The pacer

A publisher that fails at random and one that limits its rate can both say only 503. The first wants no slowing at all, and the second wants little else. These were worked through on paper, and only the last was built:

| | Why not |
|---|---|
| A gap between requests that doubles at each failure and shrinks by a sixteenth at each success | It settles where 8.5% fail, so a publisher that fails one in five at random is slowed to the maximum. |
| Each request backs off by itself | The oldest, which the chain waits for, has the longest back-off, and newer ones take its place. |
| Halving the requests at once at every failure, as TCP does | One failure in fifty leaves about 9 at once. |
| **Only failures in a row count.** They halve the requests at once and double a pause, each success quarters the pause, and the oldest request goes first. | Kept |

Against a limit of one request in 20 ms with no burst, in simulated time, it gets a block every 27 ms, at 3.0 refusals for each (`TestPacerFindsARateLimit`). That is not polite, but such a server gives no hint. `Retry-After` is obeyed.

**What failed.** At first a time-out counted as a failure too. With 100 withdrawn advertisements whose entries never answered, the limit fell to one, the oldest request queued behind others' 10 s waits,
and the chain first showed as waiting after 41 s and had not finished after 90. Now silence slows nothing, the window also grows with entries that are given up, and those get one short try. The test takes 15 s.

## Slow blocks

The wait for a block used to grow to 30, 90 and 270 s, for publishers that build entries on demand. A removal announced meanwhile had to sit that out.
Now the caller gives up after 10 s and the request goes on, for the next round to take over. Interrupting the round at each announce was the other way, but anyone can announce, and the slow block would never come.
A first try gets only four times what the address has lately needed, and at least a second, so one lost request does not cost ten.

## Caches

A head is about 300 bytes, so its ETag saved nothing. nginx's cache ignores a client's `Cache-Control`, so only another URL gets past it. Always adding a query would break servers that match the whole URI,
so it is a second request, made when the head is not the one last announced, or a block is refused or wrong. That needs no memory of which addresses cache. If the announced head still does not show, polls go on from 200 ms, and the status says `unfollowed`.

## What "has lasted" means

The model test twice superseded entries that had failed only in passing. First two different pieces of one advertisement failed far apart. I cleared the failure when a piece came through, and made the model fail each piece once at most, as "in passing" now has to mean.
Then a rival worker got the first piece through, and this one met a failure at the second. A failure now names its piece.
