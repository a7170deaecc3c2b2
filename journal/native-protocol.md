# The native protocol

**Partly superseded:** streams and the rule for batching, by [one-hop](one-hop.md); the sharing of records, by [named-records](named-records.md).

## The problem

A stock IPNI lookup is one request for the hash and one more for each context found, and the follow-ups name the provider. A request costs a node far more than the scan behind it. Unless noted, figures are from `hushdex-lab bench --quick` on a machine that other work kept busy, so differences under a fifth mean little.

| Two server cores, no ingestion | Lookups held a second per core |
|---|---|
| Stock requests on net/http (b0b5a20, with the file store) | 8,700 |
| Stock requests on fasthttp (dbe0da3, likewise) | 10,400 |
| Native, exact, in batches | 259,000 |

We expected fasthttp to give 1.6 times, from their floors with an empty handler. It gave 1.2. A third of a node's time for stock requests is system calls, and an eighth is the scheduler.

## POST, not a stream

We planned a multiplexed stream behind an HTTP upgrade, with POST as a fallback for browsers and load balancers. We built only the POST. Once requests hold dozens of lookups, HTTP itself is small: at 463,000 lookups a second, all of fasthttp outside our handler was 19% of a node's profile, and 16 of those points were the socket calls that a stream makes too.

What a stream would have given is answers out of order. A response is therefore a series of frames: what is ready leaves after 2 ms, and lookups that wait for the catalog, a peer or the crowded line follow in later chunks. Nodes forward with the same frames.

A stream could also have remembered which records a connection has seen. We send each record once a frame instead. That takes a 16-candidate answer from 6.7 kB alone to 2.4 kB in a batch of 64. The test index has few contexts, so a real one will share less.

## Entries with fixed fields

The first frames used varints (a26e083), and parsing was 16% of the load generator's profile. With fixed fields (24b8cea):

| A frame of 1,024 entries | Varints | Fixed |
|---|---|---|
| Parse | 72 to 84 µs | 16 to 18 µs |
| Build | 82 to 90 µs | 70 to 82 µs |
| Size | 78.6 kB | 82.9 kB |

Building was a quarter of a node's time and has barely moved. It goes mostly in finding whether a record is in the frame already. Keying that by generation instead of by content is the next gain, which we estimate at a tenth.

## Batching

A request leaves at once unless another awaits the node's first word. We began by allowing two: at 50,000 lookups a second that cost the nodes 3.2 cores against 2.8, and the generator 4.8 against 3.4.

The first rule also sent a waiting batch every 2 ms regardless (3b3dfcb). With 3 nodes that was harmless. With 333, any stall opened a connection to every node every 2 ms, which deepened the stall, and one client ran out of 20,000 descriptors. Now each unanswered request doubles the wait (cc1659d).

## Hot keys

The client leaves the preferred replica when its queue is long, which spreads a hot key over one group and no further. Lookups for one bucket that wait for the same request now also share one query. That is within the reading rule, since none of them has been sent.

| Half of all lookups for one key, 12 nodes, one run each | Rate held, as a share of the standard mix's | Busiest node's share of the CPU |
|---|---|---|
| Spreading alone | 1.30 (0.82 in a run on another machine) | 14.9% |
| With shared queries | 1.51 | 8.7%, where 8.3% is even |

The gain comes from few clients with many lookups each. A thousand clients with one lookup each share nothing, and all ask the preferred replica until it refuses some.

## Lookups in doubt

We took doubt to be rare, because new keys touch few buckets. But a bucket holds some 32 entries, so a pending change to one large provider's record puts nearly every bucket in doubt, and each was scanned twice. Now, once a fifth of a request is in doubt, the rest waits for the catalog unread (431665a). In three failover runs 0.5%, 2.8% and 6.9% of lookups asked, the last with this rule. Half of the questions took under 2.5 ms in two of them, and over 10 ms in the one in which the node was saturated.

## Records in a frame

A profile of `lookup` put 18% of a node's time in placing records: more than scanning the store. The table of guesses had a fixed 8,192 places, so in a frame of a few buckets each record missed the cache there, and a stale guess then missed it again in the frame.

| Share of the nodes' profiles, one run each | `lookup`, 130,000 a second on 3 cores | `lookup-forwarded` | Building 1,024 entries, in a loop |
|---|---|---|---|
| Fixed table, with the record's last bytes in each guess (24cc4be) | 17.7% | 17.8% | 35 µs, 84.5 kB |
| A table that grows with the frame, and probes (077863b) | 12.7% | 14.4% | 55 µs, 81.8 kB |

The loop, whose table is always in the cache, favours the one that lost. We kept the one that wins in a node, and that never sends a record twice for a collision.

The same profile showed fasthttp's 4 KiB buffer cutting a chunk into three system calls. It is now 32 KiB. What remains is spread thin: 21% `write`, 13% the scan, 7% its prefetch, 9% ingestion, 8% the scheduler.

A forwarded answer that travels alone measured 6.6 kB. By the layout, about 1.2 kB of that is entries, 3.5 kB contexts' records and 1.9 kB providers'. Only the last could be saved, by a cache in the client and a list of what it holds in each request. We did not build that: the list would link a reader's requests.
