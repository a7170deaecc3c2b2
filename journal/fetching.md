# Fetching from publishers

Our own transport has since been removed, and any failure that lasts can now supersede entries: see [untidy publishers](untidy-publishers.md).

## A walk is one round trip after another

**Problem.** Each advertisement names the one before it, so a chain of 100,000 takes 100,000 requests in a row, and the
target for the whole replay is 30 s. Once decoding cost 8 µs, a fetch over loopback still took 160 µs.

`http.Transport` hands each request to a writing and a reading goroutine. On an otherwise idle process each hand-off
wakes a thread. A throwaway client compared three ways, with the server in another process on a busy machine:

| CPU for one request, two runs | One at a time | 16 at a time |
|---|---|---|
| `http.Transport` | 367 to 451 µs | 89 to 102 µs |
| net/http's parser, on the calling goroutine | 127 to 149 µs | 68 µs |
| fasthttp's client | 94 to 166 µs | 47 µs |

fasthttp cannot cancel a request, which asking several addresses at once needs. So we built the second, as a small
connection pool under `http.Client` (12b6049; its parent uses `http.Transport`). Fetching and decoding a real
advertisement, client on 6 cores and server on 4 others, three runs in turn:

| | Time, one at a time | CPU, one at a time | CPU, 16 at a time |
|---|---|---|---|
| `http.Transport` | 212 to 246 µs | 240 to 261 µs | 79 to 87 µs |
| Ours | 156 to 166 µs | 120 to 124 µs | 71 to 73 µs |

The price is 200 lines, and no HTTP/2. With client and server in one process the gain was only 0 to 17%, which nearly
made us drop it. An attempt to compare the two on the whole `replay` benchmark gave no figures: the runs were cut off
at 100 s on an overloaded machine.

What is left is mostly waking the other side. Over a real network the round trip dominates, and only a publisher that
serves many advertisements in one answer could change that.

## Which address to believe

Anyone can announce an address for any publisher, and replay its signed heads there.

- The address that last delivered is asked first and alone. The others are asked only when it fails, and then all at
  once, so that eleven dead ones cost one time-out.
- When all fail, the kind of error is the first address's. Otherwise a stranger's 404 could turn a lost connection
  into a refusal, which is what lets an advertisement be superseded. At first that was also the only text shown, and a
  provider that had moved saw nothing about its new address.
- 502 and 504 count as lost connections, and not as refusals: they are a proxy's word for one.
- "Never replace an address that works" has a hole: a publisher that moves and leaves a stale copy running would never
  be heard again. `OtherHeads` asks the rest when the first has nothing new.

## The dial guard

It sits in the dialer's `Control` hook, which sees the address about to be connected, so DNS and redirects need no
code of their own. For libp2p it is a connection gater, which runs after names are resolved. Two ways around it showed
in the libraries' sources: the WebSocket transport takes a proxy from the environment, and a gossipsub peer can hand
out further peers to dial. The first is switched off, and the second goes through the guard.
