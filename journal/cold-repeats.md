# Repeats with a cold cache: why the 2% bound has a rate

A node whose files miss the page cache confirms about 4,000 repeats a second and stores the rest as twins, for merges to drop
([repeats](repeats.md)). Those waited until they weighed a sixteenth of the store, at any rate. We tried two ways to hold growth to 2%.

## Probe everything, and let ingestion slow down

This is one line: `probeBudget.allows` always says yes. `bench lookup-cold --hashes 20000000 --rate 20000`, on 5 shared cores and a disk:

| | Stream acknowledged in time | Disk reads a lookup |
|---|---|---|
| Probe everything | 50% and 53% | 6.3 |
| Store twins | all | 0.80 to 0.93, in four runs |

Growth is then nil, but the cluster takes in half of the stream, and misses the target of 1.1 reads six times over. Rounds are shared too, so on a disk
of 21,000 reads a second one repeated advertisement of a million hashes would hold up every provider's acknowledgements for most of a minute (an estimate).
A few percent of disk is the smaller harm. **Not kept.**

Sorting probes into larger batches was not built. By arithmetic, a batch as large as 1% of the store still reads three quarters of its pages.

## Merge sooner

Keeping twins to a share *s* of the store costs 28/*s* bytes of rewriting for each. The full flood of 72,000 a second already cost about 32 MiB/s at a
sixteenth, so the store now spends that much at lower rates too, down to a share of a hundredth. **Kept.**

One store of 100 million entries (2.85 GB), told that it is cold, gets 8 million repeats in eight writes a second of a node's time. It is flushed as a node would,
and merged until nothing is due. Growth counts the node's log.

| Repeats a second | Peak growth, before | After | Bytes written for a repeat, before | After |
|---|---|---|---|---|
| 12,000 | 6.3% | **1.4%** | 442 | 1,729 |
| 36,000 | 7.6% | 3.8% | 411 | 724 |
| 72,000 | 7.6% | 6.3% | 418 | 409 |

So the bound holds to 12,000 cold repeats a second on each node, which is the whole standard stream on six groups. Past that it does not:
1% at 72,000 a second would be 200 MB/s of rewriting on every node.

The first attempt still grew 8.7%, in a small store, with the twins gone: files that a sweep had partly merged away were left until they
wasted a sixteenth. They now have a share of their own, which shrinks with the other. That store, with files of 32 KiB, still peaked at 7.9%,
probably because a file's 1% is a dozen entries, too uneven for a sweep to run through. The table is with files of the real size and that share, whose own effect was not measured.
