# Version 4 of the store: records beside entries

[small-contexts](small-contexts.md) has the rules. This is how a node keeps them, and what else had to change for two billion generations.

## When an override can go

A record beside an entry has no version. That would cost bytes on every entry, and a node still could not tell that no older copy is left without reading them all. So the store counts overrides as they come, and each file of entries notes the count when it was written. Overrides have record files of their own, and a whole file goes once every file of entries has a later count, or has none of its generations. Nothing is kept for each override but its locator.

- **A sweep has a fixed target.** Small record files are joined. Joined with newer ones, the overrides that a sweep is for would outlast it, and under steady renewals they would hardly ever go. Those files are left out of joins until the sweep ends.
- **A sweep rewrites the store,** so it waits until overrides weigh 1/64 of it. A few would then stay for ever in a store that never grows, so there is also a limit of about three days.
- **A page says when it was read.** The node keeps overrides while it lacks a slot. The store also refuses a page from before its last drop, so a mistake in repair is an error and not old metadata.
- **A conversion makes a file six times larger.** A file's cells are sized before it is written, so samples now have their record's size, and say what a merge will add as well as what it will drop. A full disk uses the same estimate to refuse a merge that would grow.

Converting 500,000 contexts of 5 entries, with 16 MiB of cache, took 0.9 reads and about 6 µs of CPU for each entry. The store went from 148 to 458 MiB, since this one node has all five entries of each. `-bench Conversion -contexts 500000`, one run.

We first built a bitmap of *removed* generations. It only grows, and a new node needs none of it, since pages have only live entries. We kept the bitmap of live ones that the log already described: a stray entry is then dead, where it would have been served. We also built a way to give a live store week-old pages, by replaying overrides newest first, and dropped it because the archive refills only empty stores. Neither is in the history.

## Memory at two billion

The plan counted a bit for each generation and 24 bytes for each large context. Two tables broke that once only one generation in a hundred has a record. These figures are computed:

| | As it was | Now |
|---|---|---|
| A byte of tag for each generation | 1.2 GB | 10 MB: only the first 2^23, past which a tag misses the processor's cache as a locator does |
| Locators in a radix tree, with a 64-byte node for each 64 generations | 1.4 GB | 0.6 GB: 4,096 generations with few records are a sorted list |
| Bits of small contexts | | 0.25 GB |
| Bits of usual large ones, up to 2^30 | 0.16 GB | 0.16 GB |

[docs/storage.md](../docs/storage.md#measuring) has what was measured. It fits 1 GiB with 5% to spare, and each further million large contexts take 30 MB.

## One key in very many uploads

Scans, merges and pages took whole keys. At 20 bytes an entry that was harmless. With records, a block that a million uploads share is 180 MB, and a provider could make it gigabytes. Anyone could also have made a node read it, by asking for that key as a metadata key.

So fences now have a generation, and such a key is read a piece at a time. A scan keeps 16 MiB of records, and reads again any later one that the answer needs. That also mended something else: a remembered answer may refer to an override that has since been dropped, and now finds the record beside the entry.

## The manifest

It listed dead records, 25 MB of them at 400 million contexts, and every merge rewrote it. The bits would have been 250 MB. Both are now a log with checkpoints. Its newest 64 KiB stay in the manifest, so most flushes write no extra file. Rewriting only changed pages of the bitmap would not do: a minute of 1,000 scattered removals a second touches most of them.

## A slot past 1 GiB

Offsets have 32 bits, and a part of a file is whole slots, so such a slot was never merged. Wider offsets would double the directories, and parts smaller than a slot would touch drops, damage and repair. A merge now writes several files that share the slot by key, and the planner weighs them as one.

| One slot of 1.5 GiB | f9691e9 | Now |
|---|---|---|
| Reads a lookup | 23 | 1.00, from 2 files |
| After removing half | Nothing freed | 778 MiB |

The first version halved the range until each half's estimate was small enough. A block across the cut counted on both sides, so the model test, with its tiny files, halved for ever. The halves are now scaled to add up to the whole.

## What it costs an index without small contexts

Separate runs on the busy machine differed by half, so both stores ran in one process, in alternate batches of 1,024 lookups. They had 4 million entries in a million contexts, all cached. These are medians of the thread's CPU, in ns, from one run:

| | Before | After | With 1.4% of the entries in small contexts |
|---|---|---|---|
| A bucket, for an asker who holds the records | 609 | 636 | 1,060 |
| The same, while some providers have changed | 1,942 | 2,032 | 2,252 |
| A bucket with its records | 4,191 | 4,360 | 4,426 |
| Loading an entry | 1,524 | 1,602 | 1,845 |

Three more runs had the first row 4 to 7% slower, and the last 4 to 7%. A profile put the first in the prefetch, which did not change, so it may be where each store's memory lay. Fewer bounds checks in the decoder gained nothing. Sparing each match a look in an empty map brought the third row to under 2%.
