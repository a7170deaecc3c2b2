# Making an upload cheaper in every role

The aim was half of f9691e9's CPU for an upload, and at most 1.3 times as much at 20 million as at one. [The first attempt](cost-of-an-upload.md) gained almost nothing overall.

## Profile and roofline

An upload is 1.1 advertisements and 5.2 hashes. From an unchanged publisher that is 2.1 requests, and 1.1 signature checks, since a head's check is shared by a whole round. These are µs, from single profiles at 400,000 uploads on three busy cores. The floors are estimates for this design.

| | Before | After | Floor |
|---|---|---|---|
| Signatures | 77 | 40 | 18, at 16.4 a check |
| Requests | About 130 | About 80 | 30, in system calls |
| The rest of the workers | 75 | 63 | 10, to hash, decode and seal |
| Three members' point reads | 90 | 22 | 1, at a cache miss each |
| Three members' inserts, flushes and compactions | 58 | 41 | 20, for two rows in place of four |
| The rest of the catalog | 175 | 115 | 25, to decode, seal and log |
| Three nodes | 55 | 45 | 15, to write 1.1 kB a few times each |
| All | 659 | 406 | About 120 |

The nodes' code did not change, so their row shows the noise. The second run also had `GOGC=400`. What is left is flat, and mostly waits for memory.

## What was done

| Change | By itself |
|---|---|
| **One Bloom filter for the whole table.** A member fills it by a paced scan after it starts, and again when it is full. A key that passes is read by Pebble's `Get`, which stops at the first level that has it. | Point reads fell from 28% of the catalog to 13% of a smaller whole. |
| **A table of a busy key's multiples,** on filippo.io/edwards25519 | A check takes 16.4 µs, against 41.6. |
| **Plain HTTP on the caller's goroutine** | The row above. HTTPS gains nothing. |
| **Eight flushes before a compaction,** and not two | Below |
| Pooled encoders and HMACs, no mark read but the head's, no sort for keys that cannot be dense, and a memo of providers' IDs and addresses | Each was 1 to 5% of its role. |
| A growing chain's walk asks the ledger once, where 40 advertisements took four queries and four steps. | Not measured apart |

We had [a transport of our own before](untidy-publishers.md), and removed it because it broke HTTP/2, SNI and `GZIP`. This one leaves everything with TLS to net/http, and both share one decompression.

Pebble alone, given the rows of 7 million uploads, in single runs side by side. These are µs for each upload of each million:

| | µs | GiB written |
|---|---|---|
| Two flushes, and a base level of 64 MiB | 36, 44, 47, 56, 52, 55, 59 | 38 |
| Four, and 256 MiB | 28, 40, 40, 43, 52, 48, 38 | 36 |
| That, with blocks of 16 KiB | 30, 40, 42, 47, 56, 53, 57 | 34 |
| Twelve, 512 MiB, and those blocks | 25, 31, 35, 35, 46, 36, 47 | 24 |

Larger blocks gained nothing. Every scan pays for each waiting flush, so we took eight, which this test did not run.

## Not done

| | Why not |
|---|---|
| A larger heap between collections | 442 µs, between runs of 474 and 425 without. |
| Checking signatures in batches | That accepts some signatures that go-libipni rejects. The table gives the standard library's verdict exactly. |
| No row for each queued advertisement | It would save an estimated 35 to 55 µs, the largest single item left. But their status would be `unknown`. |
| Counting a small context's entry by its bytes when a node picks its merge policy | A steady 2,000 uploads a second would then count as a bulk load, which costs cold lookups reads. |

## Results

**Half is missed: an upload costs about two thirds of what it did.** These are `bench uploads --quick --only many`, old and new in turn, on a memory disk. No answer was wrong.

| µs for each upload | f9691e9 | New | Catalog; workers; nodes, in the median run |
|---|---|---|---|
| 250,000 on 3 cores of a busy machine | 668, 725, 672 | 456, 485, 453 | 364 to 197; 278 to 210; 31 to 50 |
| 300,000 on 6 cores of another, beside the run below | 920, 800, 731 | 576, 519, 513 | 400 to 201; 364 to 265; 36 to 53 |

So the profile's 406 was a lucky run. The catalog has halved, and the workers are now the larger part.

One run of the new program on 17 cores and a real disk was stopped after 5 million, before its answers were checked. It took about 16,000 a second, and its millions cost 730, 708, 800, 784 and 754 µs. That is flat so far, but far more than on 6 cores. We did not find out why, or run f9691e9 there. Idle threads that spin and wake are our guess. [Twenty million](twenty-million-uploads.md) were run later, and were not flat.

From one chain, a single run of 150,000 took 536 µs on 3 cores.
