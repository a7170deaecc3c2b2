# Bounding a default lookup

This replaces [shares of a bucket](bucket-shares.md) and the halving of [crowded buckets](crowded-buckets.md). Those kept a neighbour's lookup from being *wrong* or *too large*. They did not keep it from being so slow that it was refused.

## The problem

We loaded release 1f2b03a with each input, in format `ipni`, with three nodes and a front on two cores. A reader asked for an honest neighbour 100 times, 25 a second. Then the same folders were opened with 7df9008. These are single runs, and the old build's shared its cores with a compiler, so trust the refusals' order of size and no more.

| In the neighbour's bucket | Route | 1f2b03a: failed; median | 7df9008: failed; median; worst |
|---|---|---|---|
| 15 hashes in 17,000 contexts | front | 26; 212 ms | 0; 2.5 ms; 49 |
| | relay | 0; 78 | 0; 3.8; 23 |
| 12,000 hashes with a 2 kB record each | front | 61; 747 | 0; 5.0; 20 |
| | relay | 94; 650 | 0; 9.5; 26 |
| One block in 70 contexts of 420 providers | front | 29; 430 | 0; 1.9; 27 |
| | relay | 52; 988 | 0; 4.1; 11 |
| A stock answer of 15,000 contexts | node, front | 422 | 200, with 1.48 MB |

The released `find` found each neighbour on both builds.

There are two separate costs. *Bytes* came from limits for each provider, which add up, and from withholding only at 30 MiB. *Work* came from reading every entry for every lookup.

## Bytes: each key gets the fullest form that fits

| Option | Verdict |
|---|---|
| A smaller share for each provider | 420 honest providers within any share still add up. Not built. |
| Lower every provider's 64 contexts until the answer fits | One number, but a quiet neighbour loses contexts for a popular block's sake, and the answer is always near the limit. Not built. |
| **A key is full, brief or withheld, and the smallest are served first** | The block of 420 providers goes from 4.9 MB to 140 kB, and its neighbours stay whole. |

Whose keys may be withheld was the hard part. The old test was by bytes, so a second provider could list the first one's keys for 42 bytes each and make them all "honest". What no honest provider has is *many distinct keys* in one bucket, since keys are hashes. So a provider crowds a bucket if it has over 32 keys plus twice the expected number, and a key is withheld only if all its providers do. Helpers that stay under that count protect 64 keys each. Those are served past the aim, up to a frame, because we cannot tell them from honest ones.

Crowding keys are withheld all together or not at all. Serving as many as fit would spare some of a searcher's hashes, and make every neighbour's answer a full mebibyte.

A withheld key used to be an empty record, on which released clients fetch the bucket again in up to 30 halves. It is now a record of an unknown version, which fails only its own key. With that we deleted halving from both clients. The price is that a searcher's own hashes are an error from 1 MiB on, where it was 30, and that a direct reader can no longer halve a bucket of over a million keys.

## Work: a lower limit, and a memo

Entries are stored by key and generation, so a node cannot find each provider's newest without reading them all. That takes 90 ns each, nearly all of it in the store.

| Option | Verdict |
|---|---|
| Order a key's entries by provider and class | Classes change after the entries are written. Not built. |
| Limits at ingestion alone | They bound one provider. An honest block in every provider's contexts has no bound. |
| One limit for all providers of a bucket | One could then stop another's chain. Not built. |
| A memo that merges new entries in | A provider that removes its newest context forces a full reading all the same, so the worst case is no better. Not built. |
| **A memo that lasts until a change touches what was read, and a lower limit** | It uses the test that already puts answers in doubt. |

The memo is checked when it is used, against the node's last 64 slices. Our first plan was to have each write mark the memos that it touches. But a long reading often ends after the next write, and its memo would then never have been valid.

`go test ./internal/node/scan -run - -bench Crowded`, in milliseconds, three runs of each in turn. The new build also has the new store. "Touched" is the paged reading and the new cut without the memo.

| Bucket | Answer, before and after | Before | Touched | Remembered |
|---|---|---|---|---|
| 15 keys in 17,000 contexts | 32 kB | 30 to 38 | 21 to 25 | 0.10 to 0.15 |
| The same from 4 providers | 130 kB | 107 to 135 | 92 to 113 | 0.5 to 0.6 |
| 24,000 keys with 1 KiB each | 27 MB; 361 kB | 30 to 32 | 6 to 8 | 1.2 to 1.3 |
| 32,000 keys that 2 more providers list | refused; 481 kB | 54 to 61 | 11 to 14 | 1.4 to 1.6 |
| A block in 70 contexts of 420 providers | 4.9 MB; 140 kB | 14 to 15 | 2.7 to 3.3 | 0.16 to 0.17 |

We expected paging to make deep buckets several times faster. It gained a third at best. What it does is bound the scanner's memory by a page or a key, where that grew to the whole bucket.

A usual bucket costs what it did: 3.2 to 3.4 µs against 3.3 to 3.6 with records named, and 8.4 to 9.9 against 7.8 to 9.6 with them whole.

Ingestion now stops a provider at about 80,000 entries in a bucket, three times the deepest block seen in public, where it was 520,000. To tell that from 26,000 the sample had to become eight times denser, which is 1.9 GB of the catalog's table at 120 billion entries. We also thought of sampling by bytes, so as to refuse whatever would be withheld. Padding defeats that at any rate that the table can afford. So ingestion does admit keys that a default lookup withholds.

## Three smaller limits that disagreed

- A stock answer sends 12 bytes of each record, and counted all of it. The query now says that only nonces are wanted.
- A relayed lookup of all contexts was refused past 2,048 entries, which an honest neighbour reaches. It now queues at its cost. Wide prefixes are still refused there.
- A copy of the records that had missed 4 MiB of changes started again. A server has only its present version, so it seemed that it could not send a part. But it can state an earlier mark, send the records whose last change is no later, and list the others as gone. Nothing names those for that mark. Sending their present bytes would do as well, until a catalog is rolled back: a missing record is then an error, and a newer one a wrong answer. Released readers gain too.

## What is left

- A provider that changes a long bucket in every round has it read again in every round in which it is asked for. Lookups that miss together [share that](bugs/long-bucket-read-by-each.md).
- The store reads one key at once, at about 150 bytes an entry.
- Thirteen providers at the limit, or three with what 1f2b03a admitted, can put over a million keys in a bucket and fail it. One marker for all of them would read as "nobody has it" in released clients.
