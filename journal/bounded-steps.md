# Bounding the steps of many chains

## The problem

At ab2859b0, 5,000 chains that announce each upload cost the catalog two steps and five queries for every advertisement: a query and a step for the announce, a query for the notices, and then a round's three queries and its step. A round that found two advertisements took a third step, to mark them. Once the applier fell behind, announces kept coming, every chain had a round under way, and the prefetcher began to sample heads and list announces for each. So overload fed itself: of 2,000 a second, 200 were acknowledged.

`hushdex-lab bench many-chains` shows it.

## Options

| For announces | Verdict |
|---|---|
| Answer 204 without logging one whose chain is awake anyway | Not built. The manual promises that an accepted announce is in the log, and that its advertisement is `queued` at every worker. |
| One batch for each tick | Not built. It delays an announce to an idle index. |
| **One batch at a time** | Chosen. A lone announce goes at once. The next batch gathers for 2 ms for each announce in the last one, up to 20 ms. |

| For rounds | Verdict |
|---|---|
| One round in 5 s for each chain under load | Not built. It needs a definition of load, and 5 s is wrong for any other machine or number of chains. |
| A fixed number of rounds at once | Not built alone. A thousand publishers that hang would hold every place. |
| A window of steps | Not built. A round's content is fixed before its step waits, and a slow disk would look like load. |
| **A window of queries** | Chosen. A query waits for the worker's cores, the leader's loop and the applier, and not for a publisher or a sync. A chain that waits costs nothing, and then takes more in one step. |

| For quiet chains | Verdict |
|---|---|
| The chain that was served longest ago goes first | Not built. In a long overload a busy chain has waited longer than a quiet one has rested. |
| Fair queueing by advertisements | Not built. A full window is the normal state, so the busiest chains would starve, whose advertisements are the cheapest. |
| **Every fourth place for the longest rest** | Chosen, for announces too. It needs no threshold of busyness, and neither side can starve the other. |

## Each change by itself

`many-chains --quick --chains 2000 --ad-rate 2500 --duration 12s`, with 65,536 hashes, 200 apps, and all servers on 3 cores. That is about what those cores can take. Each row is one run on a busy machine, and includes the rows above it. Acknowledgements are counted on 125 chains, so they are good to about 5%.

| Change | Commit | Acknowledged a second | p50, p99 in s | Longest for a quiet chain |
|---|---|---|---|---|
| The release | ab2859b0 | 1,600 | 2.9, 10.2 | 3.4 |
| Before this work | c9798fc5 | 1,340 | 4.8, 11.9 | 3.3 |
| Announces in batches | c56c8f92 | 2,130 | 1.8, 7.6 | 2.4 |
| The window of queries | 0ad29eee | 2,400 | 1.7, 3.6 | 0.7 |
| A removal's note is appended | 60b6a6a8 | 2,620 | 1.4, 3.3 | 0.6 |
| A walk's verdicts are used again | 73a93522 | 2,350 | 0.8, 1.7 | 0.6 |
| No step to mark what was announced | 4903df5e | 2,260 | 1.1, 3.1 | 0.8 |
| Heads are scanned, and goroutines reused | 9b491851 | 1,800 | 1.9, 5.8 | 1.6 |
| All up to the small tables of keys | 1190fcfb | 2,490 | 2.1, 4.8 | 1.4 |

The lab called the last two runs void, since its own core was full. Only the first two changes stand out from the noise. For the others there are counts and profiles:

- **Notes.** Each removal encoded and synced the notes of all the worker's chains, which was 9% of a worker at 700 advertisements a second. Now it appends one line.
- **Verdicts and marks.** A round of up to 16 announced advertisements takes two queries and one step, in place of three or more and two. A test pins that.
- **Heads.** Decoding one took about 3% of a worker, and growing the tasks' stacks 4%.
- **Signatures.** A key's table took 215 KiB, so only 128 keys had one, and with 2,500 chains nearly every check took the standard library's 52 to 62 µs. Prepared points and a stride of eight digits give 22 µs from 7.5 KiB, against 23 µs from the large table. A chain that had a table gains nothing. [The library's points have since replaced those](signature-tables.md).

## On a quiet 32-core machine

These are single runs with 5,000 chains, 10,000 lookups a second, and 1 or 2 million hashes. No answer was wrong. Its cores are slower than those above.

| Commit | Offered a second, and cores | Acknowledged a second | p50, p99 in s | Longest for a quiet chain |
|---|---|---|---|---|
| 411d2c6b | 2,000 on 8 | 1,950 | 0.24, 0.68 | 0.7 |
| 411d2c6b | 10,000 on 20 | 6,430 | 6.4, 15.5 | 1.0 |

The applier was most likely the limit at 10,000. **No full run of the peak or the overload has figures since then,** although the ledger and the workers have both become cheaper. Two runs of the overload ended when the lab ran out of files. The second one's profile, at about 1190fcfb, had the applier 85% busy, and announces taking 40% of that. 26942e25 answers both, and is not measured.

With `--quick --chains 1000 --ad-rate 500 --duration 30s --kill-workers --kill-leaders` on 3 cores, no answer was wrong, all chains caught up, and p99 was 0.75 s.

## Uploads

`uploads --quick --uploads 120000` on 3 cores of a busy machine, in turn. The new program, at e06f2de7, has the compact rows too.

| | ab2859b0 | Now |
|---|---|---|
| µs for each, from 64 chains | 387 and 415 | 358 and 273 |
| A second from one chain, over only 30,000 | 1,150 and 4,380 | 5,910 and 3,580 |

So half is not reached, and 5,000 from one chain is not shown. Catalog and workers each take about 45%. A worker's largest part is the two requests for each upload, of which nearly half is in system calls. Their code was not changed. [Later runs](signature-tables.md) show a gain of only about 4%.

## A reset beside the chains

`--only usual,reset --quick --hashes 4194304 --contexts 100000 --chains 500 --ad-rate 500`, on 3 cores, once. The reset fetched 9,600 chunks of a provider with 9,900 contexts in 12 s. The other chains' p99 went from 0.20 s to 0.86 s, and the longest wait of a quiet one from 0.24 s to 0.88 s. So a reset stays well within the 3 s, but it is felt: its repeats are published in the same rounds. Nothing was changed for it, and no run had cold nodes.

## Wrong guesses

- **The window of queries was to be enough.** A long round makes few queries, so in an overload all chains were walking at once and few were finishing. With the lab's own core full, 4,500 a second from 1,500 chains gave 740 acknowledged, and a quiet chain waited 7.6 s. Busy chains now share 256 rounds (ea917507), and a publisher that announces each advertisement has its head left alone (06827a32). Together with 751d7da9, that gave 2,350 and 3.0 s.
- **Publishers that hang were to cost a busy chain 5 s at most.** The places are given in order of arrival, so it waited 5 s for every 256 of them. With 2,000 at one worker, a healthy chain of four advertisements a second waited 15.8 s, where the release took 0.3 s (`ingest/silent-publishers-hold-the-gate`). A chain that is stuck now takes no place, which brought that to under 0.3 s. Publishers that are slow and not stuck could do the same, so a chain's wait is also bounded by the length of its own last round. Letting every chain in after a second would have undone the bound in an overload. Even this costs 5% there. On a quiet 32-core machine, `--quick --only overload --chains 5000 --ad-rate 5000 --duration 18s --hashes 262144 --apps 200 --cores 12` offers 15,000 a second. In turn, 16005fb9 acknowledged 9,750, 9,750 and 10,180, and d7d24bbe 9,270, 9,220 and 8,780. Both had a p99 of 12.5 to 13.9 s, and no quiet chain waited a second.
- **Counting large announces at the door was to be enough.** One address may send 2 MB of them a second, and batches take 0.64 MB to a catalog that is 100 ms away. In a test, another publisher's announce then got 503 after 10 s. Large ones now wait for each other first.
- **The prefetcher was to be idle for near publishers.** It judges by the quickest answer so far, and a chain that has only been seen under load seems far. At three times the peak, it used up the lab's 20,000 files twice. Chains now share 1,024 such fetches.
- **Offering the last 16 announces to the prefetcher** put them ahead of older ones from the ring, and a successor never caught up with a long absence. They are offered only if they are all that the catalog has.
- **Reading marks to drop spent announces early** (4903df5e) was 9% of the applier. Comparing two positions does the same (751d7da9).
- **Sending a batch again without the announce that was refused** (c56c8f92) would let a stranger make every batch take 256 steps of full size. Each is now checked first, and a batch that is refused all the same goes one by one.
- **An announce could not be lost from sight.** It could: the seventeenth took its mark away, and a chain that waits for its round gathers more. Those in the ring now keep their marks (38c45aa4).

## What it costs

- An announce that follows a batch waits up to 20 ms, and up to 100 ms in a flood.
- A publisher that has just been denied can put one more batch into the log.
- While 256 busy chains are slow, another busy chain of that worker waits for up to 16 times the length of its last round, or a second. Chains that have rested for a second do not wait.
- A stranger's announces leave marks for the sweep, and up to 4,112 for each publisher that still count.
