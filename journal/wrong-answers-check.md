# A second look for wrong answers

**Partly superseded:** what it left open, by [forks](forks.md), [address-classes](address-classes.md) and [bounded-buckets](bounded-buckets.md).

After the known wrong answers were fixed, a model that had written none of the fixes tried them again, and then tried others of the same kinds. It started from b54f4bd. Clusters were real processes on 3 cores, with go-libipni's publisher over HTTP. Timings are single runs.

## What held

| Tried | Result |
|---|---|
| A follower, and then every member, built with a default quota of 2 contexts | No effect: 600 of 600 found after each advertisement |
| A follower built to refuse a seventh context | Nothing more was acknowledged, and status named it. It stayed named on its old folder with the right program, and was cured by an empty one. |
| 600 advertisements, a reset and lost entries; a deny with a group down; nginx's ETag and cache; 16,400 hashes in one bucket | Right, in the existing tests |
| 1,000 additions and a removal whose only address is `store.example:4001` | Right |
| Six providers with one hash in 4,350 contexts each, HTTP in the oldest or newest | All six under Kubo's filter: through nodes and a front, with and without held records, and through a relay. `/multihash/` gave all 26,100 directly, and an explicit error through the relay. |
| Eight providers with 64 contexts of 63 kB of addresses | All providers on every route |
| 2 million hashes, whose provider is denied, allowed, and then removes them | Others' lookups right on every route |
| Others' p99 beside readers of those two hashes | 3.3 and 1.1 ms, against 1.5 with none |
| One provider lists all of another's hashes and changes its address every 10 ms; adds 80 large contexts; adds 400 more | p99 of 1.6, 1.5 and 5.7 ms, against 0.6 |
| 10,000 small deals with popular, repeated, sorted and identity hashes | No limit met |
| A folder of 92966d8 with 2 million hashes, a `publish` folder and a backup, upgraded as the changelog says | Every sampled answer right, and all of the published content, also after a reset and after both kinds of restore |
| Twelve awkward lists for `publish` | Each was read whole, or refused with its line |

## What did not

Most were found by reading the code for each place where a removal can be lost, and then writing the test.

| Fault | Fix |
|---|---|
| A chain removes a context and later forks from before the removal. A reset, an expiry or a reindex brought the content back for good. So did a reset after the removal's signer had lost that right. | Every removal now leaves a mark, which goes with the rows of its context. A fork keeps those that it finds. |
| Under `skip-missing`, a forgotten head was applied again if the advertisement before it was withheld. | The order no longer skips an advertisement unless the walk has shown that its head is new, or the chain has forgotten nothing. |
| A stock reader went on listing a denied extended provider. It replaces its copy of the host only for a later `LastAdvertisementTime`, and a deny changed none. | That time now rises. |
| Over 64 KiB of addresses rejected an advertisement, a removal too, although all but 4 KiB were to be dropped. So did over 1 KiB of metadata in a removal. | The surplus is dropped first, and a removal's metadata is ignored. |
| A protocol whose payload has no length before it shared a class with every other such protocol. Readers show it, so the cut could lose one. | A class now counts all that readers show. |
| The opposite: random metadata sometimes parses to its end, and stopped a chain at its 3,576th context for having 17 classes. | Codes that may be noise get only 8 classes. |
| A chain that waited at a limit could not be freed by its provider, so its later removals waited too. | Removing the context supersedes the advertisement. |
| After a restore with `--reindex`, `hushdex up` waited for `catalog open`, whose `--dir` waited for `up`. | The members' addresses are written when they start. |

The first was a choice. A test expected a reset to give exactly the present chain, removed content included. But nobody orders an expiry, and the operator has `reset --forget` for that wish. Keeping every mark for ever would be exact, and would undo [the bound on rows](forgetting.md). So a context that was over 10,000 advertisements old by the time of the fork could still return, until [a later change](forks.md).

For the second we looked for a way to tell a replayed head from a real gap, and found none: both are a signed head with nothing known behind it. A real gap in a long-lived chain now costs one `provider skip`.

## Still open: a bucket crowded through many contexts

Both faults here have since been fixed: see [shares of a bucket](bucket-shares.md) and [addresses in classes](address-classes.md).

One provider put 1,100 keys that share 15 bits into 31,000 contexts of 1 kB, one key to a context among 31 random ones. Every limit admitted it.

| Lookup of an honest neighbour | Before | After |
|---|---|---|
| Exact, or with the records held | Right | Right |
| Default | Too large | Right, in 0.7 to 1 s |
| Through a relay | Too large | Too large |

The client had halved to a depth of four, so keys that shared a few more bits than the bucket defeated it. It now makes the same 16 parts at any depth, which takes 2,048 times the search to defeat. More than 16 frames of records would still do it. While four readers asked for that bucket without pause, others' p99 was 25 ms before and 56 ms after, the second on cores that also ran tests. A deny cured every route at once, but nothing tells the operator whom to deny.

Counting cannot close this in the catalog. The excess would stand out in a few thousand counters, but so does one popular block in 26,000 deals, and telling the two apart takes the distinct keys. Nodes have those, so the next thing to try is for a node to report the provider number that fills a bucket.

Classes also leave out addresses. If an old context alone gives an extended provider some address, `filter-addrs` can miss it.

## The fault scenarios' clock

The scenarios' limits and load now slow down when other programs take the cores. We checked whether they are as strict as before.

| On 3 cores, `kill-leader`, about 8 s | Time not counted | Lookups offered |
|---|---|---|
| Alone | 0 | 13,128 |
| Beside one busy loop | 2.02 s | 10,713 |
| The same, once idle cores count | 0.61 s | 11,165 |
| Beside three | 5.81 s | 3,996 |

Alone they are: the limits and the pace of the stream are the old ones, and no check of answers or refusals depends on the clock. Only `overload` loses up to 0.5 s, probably to errors of accounting. But the clock looked only at what others used, so it slowed while cores stood idle. It no longer does.

On full cores they are looser by design, and that can hide a fault. A cluster that waits for no good reason gets up to ten times the limit, as one that works does. [Workers at a low priority](replay.md#holding-the-rate) were caught on just such a machine, and might now pass. So only a run without `starved_s` is evidence for the 60 s.

The gate's new floor of 256 waiting lookups is a change to the product, and its old test had to send 16 times the lookups to see any shedding. In three alternating pairs of `overload` the flood had 29,000, 5,900 and 2,900 refusals with the floor, and 78,000, 65,000 and 26,000 without. Other readers' worst p99 was 1.9 to 3.2 s with it and 1.8 to 2.7 s without, and none of theirs was refused. So it still sheds, and we saw no fault that it hides. Its price is that a node which manages 500 lookups a second lets them wait half a second first. That scenario has never required a refusal.
