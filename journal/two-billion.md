# Two billion hashes on 72 machines

**Partly superseded:** gathering, by [one-router](one-router.md) and then [one-hop](one-hop.md); one chain's speed, by [far-chains](far-chains.md).

[The first scale runs](first-scale-runs.md) has the results and the machines. This is what the runs taught, in order. No answer was wrong in any of them.

## The rehearsal misled us

Six one-core nodes took 200 million hashes at 1.23 million a second, which left 5.7 GiB on each 8 GiB disk. One reader then sent each node its share of the real load, 3,470 lookups a second.

| On six nodes | p99 | Refused |
|---|---|---|
| The first 70 s after a restart | 32 ms | 1,119, in the first 3 s |
| A power cut, the leader cut off, a zone cut off, a node killed | 11 ms; worst second 37 | 0 |
| An emptied node copies 5.2 GiB, in 80 s | 15 ms; worst second 39 | 0 |
| 10,000 lookups a second for each node, without ingestion | 15 ms | 0 |

We took that as room to spare. But one reader of six nodes put eight lookups in each message, and nothing in the rehearsal varied that.

## The log was not the limit

We had expected one log to stop at 1 to 2 million hashes a second, and were ready to move step bodies beside it. It took 4.5 million a second for the first five minutes, with its four-core leader at 94%, so we did not.

The limit was one chain. Two providers have half of the entries, and a chain's chunks come one after another, each named by the one before. The DAG-CBOR one ran at 1.8 million a second and the DAG-JSON one at 0.8 million, alone for the last 13 of the 31 minutes. Fetching several advertisements of one chain at once would lift that. It is not built: the real system's bursts are a tenth of it.

## Messages, not lookups, filled the nodes

Sixteen readers of 72 nodes each have 217 lookups a second for a node. Our client gathered lookups only while that node had a request unanswered, so most travelled alone. On these machines a message costs a node's core about 250 µs, most of it in the kernel and the virtual network, and a lookup inside one about 20 (both estimated from CPU at two batch sizes). Refusing a message costs nearly as much as answering it, so shedding did not help.

The machines also differ in speed. The same requests took one node 31 s of CPU and another 58, and three slow ones could share a group. The client left a replica only for a queue 64 longer than another's, which a client with three lookups under way never sees.

Each row is one run of 18 to 25 s at 250,000 lookups a second, with the stream. They were throwaway builds. The p99 is the range over the readers.

| A busy client gathers for | Also | Refused | p99, ms |
|---|---|---|---|
| Nothing, as before | | 15% | refusals |
| 0.2 ms for each request under way past 16, up to 6 ms | | 3.4% | refusals |
| 0.5 ms each, up to 10 | | 0.6% | 76–94 |
| 1 ms each, up to 12 | | 0.005% | 54–60 |
| 0.5 ms each, up to 10 | Leave a replica that is 1.5 to 11 ms slower | 0.5% | 54–76 |
| The same | And second tries do not wait | 1.0% | 156 to refusals |
| The same | And leave at 1 to 5 ms | 0.3% | 48–54 |
| 1 ms each, up to 10 | Both, as in all rows below | 0.2% | 40–98 |
| 1 ms each, up to 6 | | 0.004% | 31–205 |
| 1.5 times that node's usual delay, up to 16 ms | | 0.005% | 29–38 |
| Twice, up to 12 | | 0 | 27–37 |
| Twice, up to 16 | But second tries wait | 0 | 25–34 |
| **Three times, up to 16** (kept, 6ef163f) | | 0 | 21–27 |

Our first guess, a wait that grows with the client's own load, treats all nodes alike, so the slowest decide the tail. A wait that follows each node's delay gives fewer messages to exactly the nodes that messages slow down. The runs do not show that hurrying second tries helps; we kept it because a hedge that waits 16 ms more cannot make 40.

The price is latency: the median is 6 to 11 ms at this load, and 3 ms at a thirtieth of it. It is also why 20 ms is missed. A client far from its nodes pays up to 16 ms when it is busy, though no node is.

745f9ff counts only requests to other nodes, so that a client behind one address does not gather in this way. We made that change on a suspicion that gathering slowed forwarded lookups. Three quick pairs then showed no difference: 13,000 to 27,000 a core with it, and 12,000 to 27,000 without.

## Ten minutes, twice

| 150 million lookups each | p99 of each reader | Late or refused | 10-second windows |
|---|---|---|---|
| Servers at 0df0e2a | 25–30 ms | 0.21%; 0.016% refused | 11 of 16 readers held all 60. The worst of the others had 57 ms. The readers' windows could not yet be added up. |
| Servers at d662625, with the replay | 25–29 ms | 0.28%; 0.095% refused | Added up, 57 of 60 held, the first 40 among them. The other three had 2.7 to 3.9% late or refused. |

Those three are one bad second each, with 91% of the run's refusals. The first came as we ran a command on every machine, and the others while 299 machines were joining the network. We believe that these caused them, and did not prove it.

Smaller bursts remain, every minute or two: one second in which 1,000 to 4,000 lookups are refused. We suspect large advertisements of repeats, which a node probes on disk, meeting the slowest machines. We did not trace one.

## The highest rate

| Offered, for 20 or 30 s | 200,000 | 300,000 | 350,000 | 450,000 | 550,000 | 700,000 |
|---|---|---|---|---|---|---|
| Late or refused, worst window | 0.16% | 0.73% | 0.24% | 7.4%, then 0.21% | 1.3% | 5.7% |

The last three ran while those machines joined. More load makes larger batches, so the curve is flat until it ends.

## 249 nodes do not scale as 12 do

Readers grew with the nodes, so each reader's lookups for one node fell from 2,700 a second to 170 at the top step. Sixteen milliseconds gather under four of those. One node's counters showed two lookups a message over the first four steps.
We expected this from the 72 nodes, and had no fix ready. The readers were part of the limit too: at the lowest step, with nothing refused, their p99 ran from 14 to 96 ms, and they sent 8,000 lookups late at the first step that failed. We did not separate the two.

| Weighed, not built | Why not yet |
|---|---|
| A reader uses one replica of each group for all its slots, so that batches triple | Every node would then need its whole data in cache, not a third |
| Readers send to a few nodes, which forward in large batches | Each answer crosses the network twice, and forwarding holds far less than direct lookups |
| Fewer, larger nodes | It is the sizing that we recommend, and needs no code |

At 249 nodes acknowledgements took 3.3 s at p99, over steps that include the three overloaded ones.
