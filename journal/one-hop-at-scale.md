# One hop on 12, 72 and 249 machines

**Superseded** by [thousand-machines](thousand-machines.md), on 2 billion hashes.

## The question

[One hop](one-hop.md) was raced on 12 nodes for 30 s. Does its tail last for minutes, through faults, and with twenty times the nodes? We gave each one-core node 1,000 lookups a second, each 4-core front about 3,000 of the apps', and each gateway a 4-core machine. The index had 2^26 hashes in 250,000 contexts, and took in 80,000 a second. Every run is below.

| Nodes | Cache of data, MiB | Lookups a second, and seconds | All, p50 / p99 | Gateways | Apps | Median node's cores |
|---|---|---|---|---|---|---|
| 12 | 140 of 1,000 | 12,000, 600 | 2.5 / 12.5 | 2.2 / 7.9 | 5.8 / 16.9 | 0.15 |
| 72 | 28 of 190 | 72,000, 60 | 3.0 / 13.3 | 2.7 / 11.3 | 4.6 / 17.4 | 0.14 |
| | | 72,000, 60 | 3.1 / 19.5 | 2.8 / 11.5 | 4.7 / 28.7 | 0.14 |
| | | 108,000, 60 | 3.3 / 27.1 | 2.9 / 19.5 | 5.5 / 39.9 | 0.19 |
| 249 | 12 of 76 | 250,000, 300 | 3.1 / 19.5 | 2.7 / 16.4 | 5.5 / 26.1 | 0.13 |

No lookup on record was refused, failed or wrong. The median at 249 nodes is 1.2 times that at 12. With 249 nodes and everything cached, 1f2b03a had had 63 / 172 for gateways through 8 fronts, and 4.7 / 459 for gateways that asked the nodes. Those runs were on another day, and the 459 was never explained.

**The last row is incomplete.** We deleted four readers' records by mistake, while making room to collect them, so the lab judges that run as not held. It covers 70 million lookups, or 234,470 a second. The four machines' logs gave p99s of 13, 15, 26 and 78 ms, and the last is far the worst of any machine of apps. In the rest, the worst window was 24 ms, or 49 for apps alone, and four seconds of 300 were over 40 ms. The readers themselves sent 77 lookups over 40 ms late.

## Faults

On 12 nodes, one after another: a node frozen for 20 s, one 45 ms slow for 20 s, one with 80 disk operations a second for 20 s, one without power for 15 s, and a zone's four nodes cut off for the last 11 s. The worst second of the run was 33 ms. On 249, a node lost power for good at second 213, and another was frozen for 15 s from second 243. Neither began with a second over 40 ms.

On one machine [the same faults cost up to a second](second-figures.md). There apps ask the nodes, and all processes share two or four cores. Here apps ask fronts, whose routers leave a slow node.

## Upgrade and growth

The larger runs used a cluster that 1f2b03a had loaded on 12 nodes. It was stopped, and started with the new program. 1f2b03a's own client then made 480,000 lookups, spread evenly over the keys, and none was refused or wrong. One second of those 40 had a p99 of 111 ms, so the rate was not held. Growing to 72 nodes, and then to 249, took 18 s each time, without readers.

## What this does not show

A node with 76 MiB of data reads through to a virtual disk that its host can cache, and it has few files and small merges. The machines were 40% busy where the node took 0.13 cores, so the network's tunnel costs twice what the product does. A second's p99 drifted from about 17 to 24 ms over the five minutes, and we did not find out why. Two billion hashes, the loss of a front or of the catalog, and 1,000 machines are still to be run.
