# Loose ends of the fourth check

[That check](wrong-answers-fourth-check.md) left four things as they were, and two tests were loosened later by their own authors. A model that had written none of them looked again.

## The URLs of two indexes

A client that was given the URLs of two indexes asked either, and could say that nobody has what the other holds. The layout now has the cluster's ID, which marks had always shown to readers.

| Option | Verdict |
|---|---|
| The ID in every frame | A new field breaks protocols 1 and 2. A header would do, but a single `find` still meets only one URL. |
| Compare the URLs that two layouts name | Needs no new field, but fronts and nodes of one index name different ones. |
| Wait for every URL's layout | Several URLs are given so that one may be down. |
| Hold back only "nobody has it" until all have agreed | A found answer can lack providers too. |
| **Fetch the layouts of the URLs that the first layout does not name, and wait a second at most** | Built. Several nodes' URLs, the usual case, cost the Go client nothing. The TypeScript client ignores the map, so it asks all once. |

No request depends on what is looked up. A URL that was silent is asked again with the next layout, 30 s later. The error is not kept: a restore gives a cluster a new ID, and a client that remembered the old one would fail for ever.

Still unseen: a second index that is down or slower than a second, one that runs 1f2b03a, and one whose URL the first index happens to name, as two trial clusters behind a tunnel might. The same goes for two indexes behind one balancer, or behind a relay.

## Addresses that only look like HTTP

We set out to drop `/tcp/443/http-path/…`. Reading Helia's matcher showed two more of its kind, and both were worse.

| Address | Helia | Now, in the gateway and our router |
|---|---|---|
| `/dns4/a/tcp/443/http-path/x` | Makes a `tcp://` URL, and loses the provider | Left out. Adding `/https` would be a guess. |
| `/dns4/a/tls` | Throws, which ends the whole search | Left out |
| `/dns4/a/tcp/443`, with or without `/p2p/ID` | Takes it for HTTPS, and never tries the provider's real HTTP address | Put last, since it is a good libp2p address |

## Left again

- **A chain that a `restore --reindex` of 92966d8 had not read again** has no row that differs from a new publisher's, so no rule can guard one and admit the other. The upgrade's steps now say to let a reindex finish first.
- **A provider that lists itself with addresses** keeps them when it moves. That is what it signed, and any other answer would be a guess.

## Two loosened tests

**The gateway's memory test was too weak, at either limit.** We planted the fault that it is for, whole answers built for each of 32 readers. It passed three times of three, because its readers read at once, and the first were done before the last began. Only a test inside the package caught the fault. Growth in MiB, on two real cores:

| | 2 processors | 32 processors | 32 readers that wait |
|---|---|---|---|
| Limit | 100 | 256 | 64 |
| The product | 46 to 66 | 96 to 217 | 0 to 23 |
| Whole answers | 48 to 86 | 219 to 355 | 153 to 394 |

So 256 cannot be lowered: the product itself comes near it when 32 lookups each open a bucket. The last column is new, and fails with the fault every time. Our first try made the burst itself wait, and that took the product to 86 of its 100.

**The panic is a fair catch, but the change went too far.** With files closed too early, 16 seeds gave three wrong answers, three panics and ten passes. The panic that we traced was a lookup's read of a closed file, which is the very fault. But the pattern let a panic stand in for a failed test with every planted fault, if their words came anywhere after it. Now only that one may panic, and only by a nil pointer under the file's `ReadAt`.

## Upgrades

Three members, two workers and six nodes of the old release were loaded with 2.1 million hashes in 4.2 million entries, with the workload's removals and 20 s of its stream. 1f2b03a also had a front. After a backup, four processes were killed and the rest stopped, and the new program started on their folders. The lab's checker then judged every hash that was ever advertised, not a sample.

| From | Healthy after | Today's client | 1f2b03a's, with records | 1f2b03a's by protocol 1, at a front, after 15 s more of the stream |
|---|---|---|---|---|
| 1f2b03a | 3 s | 2,127,815 right | 2,127,815 | 2,154,235 |
| 92966d8 | 3 s | 2,127,816 right | 2,127,816 | 2,154,235 |

None was wrong or refused, and no process logged an error. 1f2b03a's `find` and gateway worked, and so did the new `publish --remove` on the old one's folder.

## A real storetheindex

`provider import` had only met a stand-in. Against storetheindex f66194e7 with 422 providers, one of them blocked through its admin API, it denied that one and was ready in 3 s. All 102,440 hashes were then right. `hushdex publish` got its acknowledgement from storetheindex too. Inactive providers and earlier publishers were not tried.

The lab counts a store's allocated blocks, and dhstore allocates its logs ahead: 313 MiB for files of 36. At 2^24 hashes, that would be about 8 of its 140 bytes an entry.
