# Where the read path's time goes

These profiles of 0f993cb say why apps, relayed and lone lookups, and overloads, miss their targets. [Spare work](spare-work.md) does so for `neighbours`, and [own-disk](own-disk.md) for `slow-disk`.

All are from a machine with a load average of 30 to 110 on 32 cores, at fixed rates and reduced sizes. So the shares carry over better than the microseconds. No answer was wrong.

## Fronts

12 nodes and 2 fronts on 3 cores, with 2^23 hashes in 250,000 contexts. Cells are percent of the fronts' profile.

| | `lookup-apps` | `lookup-browsers` | `lookup-relayed` |
|---|---|---|---|
| Lookups a second | 12,000 | 12,000 | 2,500 |
| **Fronts, µs a lookup** | 95, 90 | 103, 103, 105 | 318, 296, 298 |
| Writing to sockets, which on loopback includes the reader's side of TCP | 34 | 29 | 20 |
| Reading from sockets | 7 | 8 | 4 |
| TLS | 13 | 11 | 7 |
| Go's scheduler | 8 | 10 | 9 |
| HTTP | 6 | 7 | 4 |
| Oblivious HTTP | | | 33 |
| Finding the records, and encoding them | 17 | 18 | 11 |
| The queue, the router and streams | 10 | 12 | 10 |
| The collector and the rest | 5 | 5 | 3 |
| **Nodes, µs** | 59, 71 | 63, 73, 62 | 200, 191, 223 |
| **Catalog and workers, µs** | 36, 35 | 29, 41, 39 | 193, 168, 197 |

- **Apps have 50 µs for everything.** The front's sockets and TLS alone take that here, for an answer of 7 kB: an app holds no records, so 16 candidates bring theirs. In the profiled run two fifths of the nodes' time was ingestion. So this machine would miss with none of our own work in the front.
- **Browsers cost a front an eighth more than apps.** So CPU is no longer a reason for them to hold under 70% of the apps' rate. We did not run them behind nginx.
- **A relayed lookup has 200 µs.** The front alone takes 300, of which 100 are [the cryptography](relayed-cost.md) and 60 the writes, with a response padded to 16 KiB. The last two rows are mostly ingestion and messages, and shrink as the rate grows.

Two small changes, each against 0f993cb without it, in turn:

| Change | With | Without | |
|---|---|---|---|
| An HTTP/2 header that repeats its connection's last is not decoded (d01b8a2) | Headers are 0.7% of a front, which takes 103, 103, 105 µs | 7.6%, and 104, 116, 106 | The profile shows a gain of 7%. The totals show 4, within their noise, and the p99 none. |
| The relay's heap may grow fivefold between collections (aee0efd) | p99 of 11, 13, 20 ms, and 486, 430, 402 µs in the relay | 20, 27, 15, and 430, 471, 522 | Better in two pairs of three, which proves little. |

## Lone lookups

`lookup-direct --quick --only cached`, one run: 108 µs in the node and 120 in the client. Half of [1f2b03a's 281](second-figures.md) is 140.

| Percent | Nodes, with their idle work | Client, with the lab's check |
|---|---|---|
| Writing to sockets | 18 | 23 |
| Waking and parking | 18 | 19 |
| Reading from sockets | 7 | 8 |
| TLS | 7 | 6 |
| The scan | 10 | |
| The rest of a lookup: queue, streams and router, opening and checking | 24 | 38 |
| Replication and the rest | 16 | 6 |

The first four rows are 70 µs on each side, so one message each way takes the whole target. Each of 48 processes sleeps between lookups. Only batches share that, and the benchmark is made to have none. We did not measure a bare program's CPU.

## Overload

Three cached nodes on 2 cores, or on 1 for gateways. Cells are timely answers as a share of the first rate, and in brackets the percent of the rest that was refused within 100 ms. The targets are 0.6 and 0.35, or 0.9 for gateways, and 99.

| Readers | Rate, and seconds | Twice that | Three times |
|---|---|---|---|
| Apps | held 11,100, 6 | 1.89, none refused | 0.86 (35) |
| | held 12,000, 20 | 0.80 (28) | 0.55 (52) |
| | given 14,000, 20, twice | 0.14 (42), 0.37 (40) | 0.01 (0), 0.15 (16) |
| Browsers | held 9,300, 20 | 0.96 (24) | 0.55 (37) |
| | given 10,000, 8 | 1.72, none refused | 0.70 (47) |
| | given 15,000, 8 | 0.21 (55) | 0.00 (0) |
| | held 15,600, 6 | 0.39 (12) | 0.03 (0) |
| Gateways | held 16,400, 10 | | 2.9, none refused |
| | given 50,000, 10, twice | | 1.15 (51), 0.88 (5) |

**The shares are met only where the search ended well below what the cores can do, and the prompt refusals never.**

At 45,000 browsers' requests a second, 93% were refused, and the nodes took 36 µs for each. Sending was half of a node's profile, reading 31%, and lookups 8%. An answer took 75 µs at 20,000 a second. So a refusal costs half an answer, where [the simulation](read-path-scenarios.md) assumes a fifth, and three times the held rate fills the cores with refusals. Nothing is refused for the first 1.5 s, and that backlog then drains only by what is left over, so refusals stay late. A cheaper refusal would have to skip the write or the read, by closing the connection, and then costs a handshake.

At twice the rate the nodes also start and stop refusing, and each stop lets a new backlog grow for 1.5 s. Two changes were tried, with apps at twice 14,000:

| | Share | Refused within 100 ms, % | |
|---|---|---|---|
| 0f993cb | 0.14, 0.37 | 42, 40 | |
| Refusing goes on for 3 s after the last refusal, not 250 ms | 0.30, 0.73 | 61, 71 | Promising, and no help at three times. Not kept: we had not tested it against a pause that follows an overload. |
| No least number of waiting requests | 0.77, 0.02 | 48, 0 | Says nothing, and `neighbours` needs that rule. |

## One key at 125,000 a second

[On 249 machines](thousand-machines.md) that gave a steady p99 of 52 to 61 ms. A request has one query for the key, so the group's load is requests: each of 50 askers sends each replica another as soon as the last is answered, and no room is under 1. We simulated that cluster, with one seed, and varied what a request of one query costs those three nodes.

| µs a request | Gateways' p99, ms | Apps' | Refused |
|---|---|---|---|
| 160 | 21 | 8 | 0 |
| 320 | 79 | 18 | 0 |
| 480 | over the limit | 30 | 75,592 |

In each the three nodes granted the least room, and their cores were nearly full. So the likely cause is three cores full of messages, with the virtual network's cost for each. **That is not shown:** the real apps were as slow as the gateways, which would also fit a queue in the network, where room does not see it. A gap between a gateway's requests, as [fronts have](gathering.md), would be the thing to try.

## The gateway

Lookups a second on one core, by [the method of one-server](one-server.md#the-gateway). On average 1f2b03a is 9% slower than 92966d8, and 0f993cb is 7% faster.

| Program | Run 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| 92966d8 | 28,300 | 33,500 | 40,300 | 41,300 | 43,500 |
| 1f2b03a | 27,900 | 33,800 | 35,200 | 36,400 | 36,700 |
| 0f993cb | 33,400 | 37,800 | 43,600 | 42,300 | 42,600 |
