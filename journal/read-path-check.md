# An independent check of the read path

**Partly superseded:** its cures, by [one-queue](one-queue.md) and [one-server](one-server.md).

A model that wrote none of the read path listed its promises, read the code against them, and put bad neighbours beside honest readers on real processes. No lookup got a wrong answer or a false miss. Rule 10, that no reader can make another's default lookups fail, was broken in several ways.

## What was promised

1. An answer is the whole truth at one instant, whichever records the asker holds, or it is an explicit error.
2. Nothing that a reader sends depends on which candidate it wants.
3. No one reader makes another's default lookups fail. Beside a bad neighbour, p99 stays under 40 ms and no process passes 1 GiB.
4. Readers behind a trusted proxy count by their own address, and readers of one address by connection.
5. Lookups in doubt, a frozen group, a slow replica and a crowded hash hold up no other lookups.
6. A front stops without dropping a request, and speaks HTTP/2.
7. The first release's client and gateway keep working.

Promises 1 and 2 were checked by reading, and 1 also by the lab's audit and the new gateway test. The floods below checked statuses and times, not the answers' contents.

## Method

Six nodes, the catalog and the workers shared one core, with a million hashes in 30,000 contexts. One hash had 13,000 contexts. A front had a second core, and all readers a third. The honest readers were 20 apps with 300 lone lookups a second in all, and a Go client with 2,000, for 4 s. The neighbour started 2 s before them, from one other address, with 1,024 lookups a request unless the table says otherwise. The machine was shared and very busy, and most rows are single runs: trust factors, not percents. Alone, the honest readers had a p99 of 3 to 12 ms, and the front took 40 MiB.

Each cell has the worse p99 of the two honest readers, the share of their lookups that failed, and the front's peak `RssAnon`.

| Neighbour | Before | After |
|---|---|---|
| 1,000 connections that never read | 9 ms, 0, 612 MiB | 9 ms, 0, 408 MiB |
| The same at a node | 10 ms, 0, 507 MiB | 11 ms, 0, 469 MiB |
| 1,000 that read 200 kB a second, and return when dropped | 946 ms, 0, 1,251 MiB | 38 ms, 0, 611 MiB |
| 200 that pipeline | 303 ms, 0, 483 MiB | 11 ms, 0, 231 MiB |
| 300 that ask in a loop | 197 ms, 0, 385 MiB | 11 ms, 0, 209 MiB |
| The same on the honest readers' address | not run | 12 ms, 0, 220 MiB |
| The same with all behind a trusted proxy | not run | 12 ms, 0, 259 MiB |
| 300 that reconnect for each request | 175 ms, 0, 651 MiB | **52 ms**, 0, 381 MiB |
| The same on the honest readers' address | 187 ms, 20%, 655 MiB | **613 ms, 39%**, 329 MiB |
| 4 HTTP/2 connections of 128 streams | 244 ms, 0, 658 MiB | 21 ms, 0, 214 MiB |
| 100 of them | 5 s, 29%, 1,869 MiB | 32 and 45 ms, 0, 257 MiB |
| 200 whose streams never read | 1.7 s, 17%, 807 MiB | 18 ms, 0, 279 MiB |
| 8 that ask for 15,000 keys a bucket | 107 ms, 0, 108 MiB | 28 ms, 0, 81 MiB |
| 200 that ask for 1,000 keys a bucket | 223 ms, 0, 314 MiB | 13 ms, 0, 232 MiB |
| 200 that ask for the crowded hash, with prefixes of many lengths | 89% failed | 26 ms, 0, 120 MiB |
| 200 that download the records in a loop | 12 ms, 0, 29 MiB | not run |
| 10,000 that send all but a request's last byte | not run | 11 ms, 0, 219 MiB |
| 3,000 idle ones that return when dropped, with 2,000 descriptors | 1.1 s, and the store could not open a file | **262 ms**, 0, 54 MiB |

The crowded row's "before" already had the pacer. In its "after", honest lookups of the crowded hash itself took 55 ms at p99, against 30 alone.

| Also tried | Result |
|---|---|
| A replica that stands still for 45 ms in every 48 | p99 11 and 14 ms |
| A frozen group | The first error after 0.56 s and later ones in under 1 ms. The other group's p99 stayed at 13 ms. |
| Eight readers of the crowded hash through a one-core gateway | Others' median went from 14 to 2.4 ms, and p99 from 31 to 12 |
| The first release's `find`, `find --all` and gateway, at nodes and at a front under TLS | All work, and `find` lists as many records as today's |

## What was wrong

**Refusing a reader does not get it out of the way.** Go's run queue is first come, first served, and a refusal of 1,024 lookups costs about 0.1 ms. A reader with 300 requests under way put all 300 before each honest one. The gate refused nearly all of them, and the honest median was still 85 ms. So addresses that have had much work now wait in a pacer, which lets a millisecond of their work begin between two looks at the network. Everyone else never touches it.

- The first pacer had one queue, ordered by arrival less the reader's limit. An honest client of 2,000 lookups a second counts as heavy too, and once the neighbour's backlog was 500 ms old the client waited behind it, for up to 4 s. Addresses now take turns, and the limit orders only within one.
- Work was charged once it was done, so a thousand new connections could each set a frame going first. It is now charged ahead. Preflights, layouts and malformed requests had not been charged at all.
- With HTTP/2, pacing requests was not enough: 14% of honest lookups still failed beside 20 connections of lone lookups. Streams piled up, their connections were dropped for memory, and the core went on handshakes and on parsing the next 128 streams. Pacing the handshake too was not enough, since the burst comes later. Pacing the socket's reads under TLS cured it.

In `bench overload --quick` on one core, timely answers to gateways were 1.16, 1.42 and 1.15 times the given rate with the pacer, and 1.58, 1.41 and 1.24 without. For apps they were 1.28, 1.47, 1.77 and 1.21 against 1.99, 1.22, 1.60 and 1.67. That is within this machine's noise, but leans against the pacer, so it deserves a run on quiet machines.

**Finding that a key is crowded cost as much as reading it.** A scan stopped only at the end of a key, so a default lookup of the crowded hash read all 13,000 entries just to be sent to the queue for large ones. Thousands of these kept the nodes from their other work, and a whole group became unavailable, while the front was idle and saw no reason to shed. The store now gives up from the size of the extent. One address could also take all 64 places for large default lookups, and now gets three.

**Large answers kept the core.** Joining 30,000 entries took the front tens of milliseconds without a look at the network. The client's `runtime.Gosched` did not look at it either. Scanning, joining, framing, opening and encoding now yield. Nodes had also sent large answers in the lane for small messages.

**Waiting lookups still held up their request.** The old stall after two lookups in doubt had only moved to 17, half of a new connection's window: another group's lookup took 802 ms. The window now passes over lookups that have waited 12 ms. A crowded hash also shrank its connection's window to two lookups.

**Smaller faults,** found by reading. Each now has a test:

- Readers could take every file descriptor. They now get three quarters.
- A busy HTTP/2 connection always has some stream waiting, so it looked like the one that had stalled longest, and was dropped first.
- An HTTP/2 handshake that ended after a stop began was closed under its first request.
- The limit on connections did not count an IPv6 /64 as one address.
- Two requests that saw two shard maps could leave the routers on the older one until the next.

## What is left

**A neighbour on the same address that reconnects for each request.** Each new connection has an empty account, so an honest gateway beside it is the busiest connection, and is refused. Apps on that address were not. Commit e71d9ad charged all of an address's new connections to one account. The gateway then lost under 1%, but 2 to 8% of the apps' lookups were refused, and beside 300 kept connections 22% of all honest lookups failed where none had: the shared account made every kept connection look idle. It was taken out.

Accepting and dropping connections is not paced, which shows in the last row. A neighbour with many addresses is many readers. Large lookups of one request are asked one after another, so such a request can outlast the 3 s that each lookup gets.

## Wrong guesses

A slow replica seemed to cost 125 to 150 ms at p99. In those runs the catalog was down, because the folder came from an earlier build of the same day, and nodes were reading from their peers. That needs both peers, so there one slow replica does slow its whole group.

Pins of records, turns and lookups answered twice or never were the first suspects, and no fault was found in them.
