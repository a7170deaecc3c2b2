# The figures of the new read path

**Superseded** by [final-figures](final-figures.md).

All of 8a4ae43, with 2^26 hashes in a million contexts, TLS, 6 server cores and runs of 20 s, on two fresh machines (A and B) with 32 cores of an AMD EPYC. On B the lab was that of 78700b6. No answer was wrong.

## The headlines, in the order of running

CPU is in µs a lookup, at the held rate.

| | Build | Held per core | Worst window's p99, ms | Node | Front | Catalog | Workers | Bytes | Stolen cores |
|---|---|---|---|---|---|---|---|---|---|
| A, `lookup` | 92966d8 | 16,851 | 28 | 49.6 | | 2.6 | 0.9 | 6,714 | 0.04 |
| | 8a4ae43 | 63,988 | 37 | 12.3 | | 1.1 | 0.3 | 841 | 0.10 |
| | 92966d8 | 14,419 | 14 | 50.5 | | 3.5 | 1.1 | 6,798 | 0.00 |
| | 8a4ae43 | 57,132 | 13 | 12.3 | | 1.2 | 0.3 | 841 | 0.01 |
| | 92966d8 | 16,150 | 30 | 47.0 | | 2.7 | 1.1 | 6,764 | 0.01 |
| | 8a4ae43 | 53,985 | 24 | 13.8 | | 1.4 | 0.4 | 849 | 0.14 |
| A, `lookup-apps` | 92966d8 | 2,504 | 29 | 343 | | 19 | 5.8 | 7,470 | 0.01 |
| | 8a4ae43 | 4,596 | 37 | 54 | 116 | 18 | 4.6 | 7,474 | 0.20 |
| | 92966d8 | 2,366 | 37 | 361 | | 23 | 7.1 | 7,497 | 0.04 |
| B, `lookup-apps` | 8a4ae43 | 2,875 | 28 | 105 | 148 | 23 | 4.9 | 7,469 | 0.01 |
| | 92966d8 | 2,677 | 24 | 321 | | 19 | 5.9 | 7,466 | 0.00 |
| | 8a4ae43 | 3,506 | 25 | 85 | 131 | 17 | 4.2 | 7,506 | 0.01 |

We expected 60,000 to 100,000 from gateways and 8,000 to 16,000 from apps. In each of our three `lookup` searches the first rate was lost with the generator late, so the lab may be part of that limit, but the servers were already using 4.7 to 5.2 of their 6 cores. The second search lost 362,000 a second at a p99 of 110 ms and held 343,000 at 13 ms.

92966d8 had held 4,470 from apps on [another such machine](standard-workload.md), at 216 µs a lookup. We do not know why machines differ so.

On B, 92966d8 loaded the folders and 8a4ae43 opened copies of them, to save time. All of B's full-size runs therefore also checked that upgrade. But entries of store version 1 all have class 0, and the nodes took 85 to 105 µs on B against 54 on A, while 92966d8 did the same on both. Lower rates also batch less. We did not separate the two causes.

## Loading

| | Seconds, with start and settling | Bytes an entry |
|---|---|---|
| A, three at once: 92966d8 on 3 nodes, 8a4ae43 on 3, 8a4ae43 on 12 | 372, 592, 548 | 30.72, 30.77, 33.74 |
| A, 92966d8 alone on 12 nodes | 142 | 33.41 |
| B, 92966d8 on 3 and 12 nodes at once, in memory | 235, 202 | 30.72, 33.49 |

## Single runs on B

The first three had the machine to themselves. The others ran up to three at a time, with 4 or 6 cores for each lab.

| | Result | µs a lookup |
|---|---|---|
| `overload`, gateways | Of 1,026,000 a second, 1.73 times 342,000 were timely. 4.5% of the rest were late, and the generator sent 0.7% late. Its warm-up at 171,000 had a p99 of 45 ms. | node 5.2, of those offered |
| `overload`, apps, no fronts | Held 42,521 a second. At twice that 0.585 were timely, and 1.6% of the rest late. The worst window had 17% in time. | node 63, of those offered |
| `lookup --app-share 0.2` | 18,340 per core | node 43, catalog 4.2, workers 0.9 |
| `lookup-relayed` | 1,013 per core, and 17.5 kB a lookup. p99 at half was 8.7 ms against 7.4. The relay shared the lab's 6 cores. | front 384, node 219, catalog 78, workers 16, relay 424 |
| `hot-key` | 66,808 against 35,505 a second | front 47, node 23, catalog 5.4, workers 1.3 |
| `far-chain` | 1.60, or 160 s. 25% of 55,000 lookups a second were slow, and 71 refused. The lab used 3.8 of 4 cores. | node 72 |
| `fresh` | p99 7.5 s, median 0.19 s. 39% of lookups were slow. The lab used 3.8 of 4 cores. | node 72 |
| `ingest`, 10 million in 750 contexts | 3.2 CPU seconds a million: nodes 1.62, catalog 0.81, workers 0.77 | |
| `repeats`, the same | 0.0007%, and 0.9 bytes written a repeat | |

## What was lost

- `stream`, `neighbours`, `failover`, `replay` and `no-catalog` never started. I ran two copies of one folder at once, and a folder keeps its ports.
- `remove` and `lookup-cold` ended when the lab ran out of open files. It has 10,000 apps, and probably the starved gateways opened more connections. Four cores are too few for the lab at 55,000 mixed lookups a second.
- `lookup-ipni`, the peer and 5dacc4b were not run.

## On two shared cores

These are behind the tables of docs/client.md and docs/gateway.md. Cells are a node's µs a lookup in three runs. Seven of the 21 runs did not hold their rate, among them all three of apps at 256.

| Candidates | Clients | Apps |
|---|---|---|
| Exact | 31, 30, 29 | |
| 1 | 32, 30, 29 | 101, 105, 102 |
| 16 | 32, 33, 32 | 98, 123, 120 |
| 256 | 273, 297, 252 | 719, 698, 652 |

The gateway answered 34,824, 24,835 and 23,163 lookups a second, and with `--exact` 15,168, 18,027 and 18,128. Exact lookups [used to be the faster](gateway.md), at 53,000 to 59,000. We did not find out whether that is the busy machine or a regression.

## A second look at the gateway

`go test ./test -bench Gateway` once for each commit, on four cores beside other work: 92966d8 gave 45,600 lookups a second and 35,400 with `--exact`, and 3ad3941 gave 27,200 and 33,800. So the fall with `--exact` did not repeat, and the default may have become dearer. Neither run was quiet enough to say.
