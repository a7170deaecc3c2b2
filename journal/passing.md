# Passing lookups between fronts

**Superseded** by [one-hop](one-hop.md). Passing and the beat are gone.

## The problem

An app reaches any front. With ten fronts and 72 nodes its lookup nearly always travelled to the node alone, and a one-core node got 900 messages a second for 3,500 lookups. [The first race](fronts.md#asking-the-node-or-the-preferred-front) of going through the preferred front was unfair, and its prototype could not turn away from a lost front.

## Options

| Option | |
|---|---|
| Every front asks the nodes | The simplest. A node's messages grow with the fronts, up to one for each app's lookup. |
| Only the one preferred front asks | The fewest messages. But a gateway that has left that front for being slow would be sent back to it, and a cluster with two fronts would pay a hop for half of its apps. Not built. |
| Gateways use one front, which passes everything on | By our count a third fewer packets, for a third hop on every lookup and every byte sent three times. Not built. |
| **A span's three fronts ask, and the others pass to them** | Nothing changes for three fronts or fewer, nor for a client that follows the layout. |

The other front does not join records. It hands on the node's bucket, which names records as of its own version of 2.5 s ago. The first front says that it holds its version of 1.2 s ago, which then lies between the other's old and present ones unless either lags by over a second. If it does not, the lookup is refused and the first front asks the nodes itself, as it does when all three are lost. Our first draft said "my present version", which the other front would often not have seen yet.

## The race

One build, with a switch that every process read from a schedule, so the two ran in turn within one run. A fifth of the lookups came from apps, the stream ran, and every answer was checked. Steps were 7 to 10 s. "Busy" is all of the machines' CPU, with the kernel and the network's tunnels.

| Nodes, fronts | Lookups a second | | Nodes' busy cores | Fronts' | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 15, 10 processes on two machines | 52,000 | Ask | 6.6 to 6.9 | 7.6 to 8.1 | 15, 16, 16, 20 | 31, 35, 35, 55 |
| | | Pass | 5.2 to 5.8 | 7.6 to 8.4 | 15, 16, 16, 18 | 27, 35, 41, 52 |
| 15, 20 processes on four | 52,000 | Ask | 7.7 to 8.4 | 11.1 to 11.6 | 19, 20, 23 | 52, 56, 82 |
| | | Pass | 6.0 to 6.5 | 11.4 to 11.7 | 24, 24, 24 | 68, 74, 100 |
| 72, 6 | 200,000 | Ask | 23.8 | 21.1 | 16 | 30 |
| | | Pass | 19.3, 19.7 | 22.4, 22.1 | 17, 16 | 39, 29 |
| | 250,000 | Ask | 26.1, 25.8 | 21.9, 22.1 | 18, 18 | 46, 36 |
| | | Pass | 20.4 to 20.9 | 22.2 to 22.6 | 18, four times | 36, 41, 76, 78 |
| 249, 21 | 350,000 | Ask | 73.7 | 71.6 | 16 | 70, or 31 without its first second |
| | | Pass | 56.1 | 74.9 | 18 | 37 |
| | 550,000 | Ask | 85.4 | 74.7 | 20 | 49 |
| | | Pass | 58.7 | 75.1 | 20 | 54 |

The p99s of 76 and 78 came with stalls of the generator.

**Passing takes 20 to 30% off the nodes, adds up to 5% to the fronts, and is no quicker.** It is up to 2 ms slower at the median, and clearly slower in the second pair, where 20 fronts had so few lookups that they travelled alone between fronts too. We kept it because the nodes' CPU then hardly follows the rate or the fronts (56 to 59 cores from 350,000 to 700,000 a second), and nodes with real data, which read their disks, were the busiest machines. A cluster should still have few, large fronts. 899cafe is the last commit in which every front asks the nodes.

Requests between fronts had a pace of their own at first. 2, 4 and 6 ms could not be told apart, so they now follow the usual rule.

## One beat

A gateway's request to a front holds two or three lookups for different nodes, and waits for the slowest. Each target's hold ran by its own phase, so that was nearly always a whole pace. Now all of a router's targets leave on one beat. With the pace also held to 4 ms, that took the median from 16, 18, 18 and 20 ms to 15, 16, 16 and 20, and 10% off the nodes. With the pace left free it was about 0.5 ms and 4%.

The pace then became three times the queueing, which suits one machine. Between these machines a bare round trip varies by 3 ms, which would have pinned every hop at 8 ms. So the delay that counts is what exceeds twice the quickest. That rule was chosen by reasoning, and not raced.

## Wrong guesses

- **We blamed the holds for the median of 17 ms.** Halving both, to 2 ms, moved it by less than the noise. Each machine's traffic goes through one thread of a tunnel, which was 80 to 90% busy on every front. A bare TCP connect between a front and a node took 4.5 ms at the median and 12 at p99, against 3 and 7 when idle. Two such hops leave nothing of a p99 of 20 ms.
- **So we tried more, smaller fronts,** for more such threads. That was much worse, as the second pair shows. Every gateway talks to every front, so twice the fronts halve its batches. One front held 64,000 lookups a second, six held 42,000 each, and 21 held 17,000 each.
- **We suspected bare acknowledgements.** On a busy connection to a node they were a tenth to a fifth of the packets.
