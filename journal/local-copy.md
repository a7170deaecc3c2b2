# A local copy

An operator who tabulates the public advertisements names most single lookups, and private information retrieval costs too much ([privacy](../docs/privacy.md)). A reader with the whole sealed index asks nothing. The aim was to build that with the fewest new mechanisms. [The manual](../docs/copy.md) describes the result, which began with e723f9ee. Options without a commit were argued, and not built.

## The exporter has no state and no new messages

It sends what nodes send: a read index request, a fetch for all slots, and requests for pages. It reports as a front does, so that the leader keeps the log and says when a rollback contradicts it. Two fields were added to existing messages: its lag, and the denied providers.

Files are numbered and created only if the name is free, and whoever loses a name goes on from the winner's file. That one rule (`ensure`) gives failover, two exporters at once, and resuming or sharing a base. A store of its own would have let the exporter cut true snapshots, at the price of a whole replica's disk.

## The copy has its own writer

A whole `replica.Replica`, with the copy playing its catalog and peers, would have reused most. But a node paces itself by its lookups and repairs what they meet, so every later change to it could open a leak. It also writes each change twice. So the copy shares the store, import, damage tracking, scanner and server, and lookups reach only a `replica.Mirror`, which has no way back. It needs no write-ahead log, since the export is one.

## Takedowns

Nodes keep denied entries, so that an allow can bring them back. A base must not have them, and then a copy lacks them after an allow.

| Option | Why not |
|---|---|
| The exporter adds the entries to the changes at an allow. | The log names only a generation, so it would have to track every denial, across restarts and between exporters. For a provider it would stall all copies while it read the whole index. |
| Publish them encrypted, and the key at an allow. | The base still has them, and copies need old bases for good. |
| Leave out all hidden providers. | Nodes cannot tell a denial from a rebuild's draft, and every rebuild would cost each copy a download. So the leader names the denied ones. |
| **Each part says what it left out, and why.** | Chosen. When the cause ends, the copy has lost those slots, just as by damage, and has the exporter read them from the nodes. |

Reading lost slots from the last base would cost the cluster nothing. But the store has dropped the overrides that old pages need, so that takes a second store and a week of changes.

## What went wrong

- **A signature and a name are not enough.** An exporter whose disk is rolled back writes other parts under the same names. With the first part from a cache and the second from the exporter, a copy had a gap, and said that those keys were absent. Files of a base are linked since f5c2d81d, and `TestACacheCannotMixTwoWritingsOfABase` fails without that.
- **A copy was tied to one series at first.** So a rolled-back folder, a new key, or an exporter with its own folder cost a whole download. Since f75d90c5 it searches any series of the same log for its position. A series with a new key starts a minute back. The first try of that started before a restore, where the catalog could not feed it.
- **Pieces had to fit in memory,** so 3.5 TB would have been 65,536 files. A store keeps each open, and a trial with that many small pieces never finished under a limit of 20,000 descriptors. Since 6036531e a piece is streamed into one file of up to 1 GiB, so 3.5 TB makes about 3,300. That also took `BenchmarkDownload` from 535 to 702 MB/s, in one run each on four busy cores, though its pages became smaller in the same change.
- **A fixed timer leaked.** I expected lookups to make requests late. They made them punctual, since an idle process takes longer to wake. Requests now wait a random 0 to 50 ms.

| Spread of the requests for heads, between the quartiles | No lookups | 20,000 a second | Damaged, no lookups | Damaged, 20,000 a second |
|---|---|---|---|---|
| On a fixed grid (052bdc3e) | 0.55 ms | 0.19 ms | 0.51 ms | 0.14 ms |
| With the random wait | 23 ms | 22 ms | 26 ms | 21 ms |

That is `go test ./test -run TestALocalCopysRequests -v -copy-seconds 100`, with about 110 heads each. The requests themselves were the same with and without lookups, and the repairs began after 8.2 to 8.8 s, when the scrub got there. The wait only covers the difference: an observer of very many requests could still find it, and so could one who times TCP's acknowledgements.

## What a tester found

The second reader raced `content allow`, `provider allow`, rebuilds, conversions of small contexts and a shard move against a new base every few seconds and twelve downloads, half of them from two exporters with separate folders. About 270,000 checked answers had no wrong one. A reindex, go-libipni's reader and an exporter that started before a rolling upgrade also worked. These did not:

| Fault | Cure |
|---|---|
| A `--files` server that sent 16 KiB now and then held a copy for good, since only silence ended a request. | It has 8 s for a file of changes and 2 minutes for one of a base, and is then passed by for 5 minutes. A cache in front of `--from` has no such limit, since all copies would then turn on an exporter that is merely slow. |
| With 500 requests for slots from one address, another's took 12.7 s, and then twice failed at 15 s. A part keeps its turn until the next sync has confirmed it. | An address has at most four places in the line. The same requests then took 0.7 to 1.0 s. |
| After a rollback that undid `group add`, the exporter kept the shard map with the higher version, and never wrote a base. | It takes whichever map a member gives. |
| A request for slots named the store's present position, which lookups can hold back. The test of requests had cut that field off. | It names the position of the loss. |
| A gateway used a copy and the index's own URLs together, and a copy said what it was only once it had a layout. | The mark is a header, also on the 503, and the gateway asks every URL before it listens. |

Three more were found only by reading. The denial of a key at a part's edge could be read later than the part's pages, so a copy could lack both for a second, and say "absent". Another exporter's base could be older than the copy's exact records. And reading a large index's records for a changed list of denied providers could outlast every request that began it.

## A run with 64 million entries

Three nodes, the exporter and the copy shared four cores of a busy Xeon. The base of 1.8 GB took 14 s, with 140 MB of memory at the exporter. Three downloads took 4.7 to 6.0 s, 3.7 core-seconds a GB and 470 MB of memory. Decoding and encoding the pages is two thirds of that work, and SHA-256 a fifth. Exporting the store's own files would save the first, but would tie the format to the store's. A copy whose exporter was frozen refused after 53.9 s.

## A billion entries

`go test ./internal/export/localcopy -run xx -bench Download -benchtime 1x -entries 1073741824 -pieces 2048` fetches a base of one context from a mock exporter in the same process, over loopback. It then checks 100,000 keys through a reading, and not over HTTP. On a quiet 32-core machine:

| Entries | Download | `dd` with `fsync`, just before |
|---|---|---|
| 1,074 million, 31 GB | 32 s, 975 MB/s | 321 MB/s, on the disk's first write |
| 134 million, twice | 1,339 and 1,417 MB/s | 1,650 and 1,700 MB/s |

So with enough cores a download reaches 81 to 83% of that disk, and the billion's single run reached 58% of its later speed. No real cluster of that size has been exported.
