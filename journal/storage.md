# Storage: Pebble against files made for uniform keys

**Partly superseded:** mapped files and the page cache, by [disk-reads](disk-reads.md) and [block-cache](block-cache.md).

**Kept: our own files** (`internal/read/store/filestore`). The tuned Pebble store, and the benchmark
that races both, are last in commit 1139ea7. The plain Pebble store is in `baseline`.

## The problem

A default lookup scans about 32 entries and joins each with its context's record, and the whole
lookup should cost a node around 10 µs. A node's disk should hold at most 32 bytes an entry, of which
key and value alone are 28. A general LSM pays for things that we lack: versions, tombstones, and keys
that must be searched for. Our keys are uniform, an entry never changes, and a removal is a fact about
a generation. So a file needs only a directory by leading bits, no file outranks another, and any
slots of any files can be merged.

## How it was measured

`go test ./internal/read/store -bench Store -entries N -cold` at that commit, with `GOMAXPROCS=1`.
It loads as a node does (Sift, Apply of 16,384 entries, Flush at 32 MiB, merges), two entries a key,
400 contexts, 16-byte values. Lookups come in batches of 64, and half of the exact ones find nothing.

The machine, an AMD EPYC VM, was shared and overloaded (load average 60 to 150 on 16 cores), and a miss
to memory took 250 ns. So the figures are **CPU time**, from **single runs**, and repeats of one run
differed by up to 30%. Only large ratios mean anything.

Pebble 2.1.7 was tuned with: no WAL, no compression, columnar blocks, a 512 MiB block cache, Bloom
filters above the last level, 32-bit generations, a full compaction when idle, reused iterators, and all
records in a Go map (which would not do for 5 million contexts).

## The race

| | 5 million: files | Pebble | 20 million: files | Pebble | 50 million: files | Pebble |
|---|---|---|---|---|---|---|
| Loading, µs an entry | 0.67 | 3.4 | 0.55 | 8.8 | 0.84 | 13.3 |
| Bytes written an entry | 98 | 115 | 121 | 203 | 136 | 267 |
| Exact scan, µs | 0.73 | 4.7 | 0.74 | 9.9 | 0.97 | 15.8 |
| Bucket, µs | 1.9 | 12.3 | 1.9 | 16.4 | 2.1 | 19.3 |
| Bucket, 40% on 1% of keys | 1.9 | 13.7 | 2.2 | 16.4 | 1.8 | 21.3 |
| Exact after a minute's ingestion | 1.0 | 17.6 | 1.2 | 26.6 | 1.4 | 37.7 |
| Bucket after a minute's ingestion | 4.2 | 24.5 | 3.3 | 34.4 | 2.5 | 39.7 |
| Bucket, a quarter cached, µs of CPU | | | 22 | 167 | 25 | 166 |
| The same, pages read | | | 0.97 | 1.45 | 0.88 | |

Settled size was 28.5 to 28.6 bytes an entry for the files and 35.3 for Pebble (10 million entries,
after a restart; before it, Pebble still counted obsolete tables and showed 46 to 72). In the cold runs
Pebble had its block cache on top of the capped page cache. "After a minute's ingestion" is a state, not
a concurrent load: 480,000 newer entries, half flushed and half in memory. Pebble was not run at 180
million entries; the files' figures for that, and for 5 million contexts, are in docs/storage.md.

Pebble misses the size target, and its scan alone would exceed the budget of a whole lookup.

On a real cluster of three nodes, `size` gave 28.66 bytes an entry (20 million hashes). `remove` with
a context of 25 million entries beside 50 million others, at 30,000 lookups a second and full ingestion,
hid it in 1.05 s and had 92% of its space back after 22 s, with p99 at 16 ms in the worst window.

## Choices inside the file store

Variants were one-line changes, run side by side, and are not in the history.

**Mapping or `pread`: both, chosen by sampling.**

| µs a bucket | Mapping only | `pread` only | Kept |
|---|---|---|---|
| Cached, CPU (25 million entries) | 1.6 | 4.6 | as the mapping |
| A quarter cached, batches of 64, wall (50 million) | 178 | 24 | as `pread` |
| A quarter cached, 32 goroutines on one processor, wall | 202 | 107 | as `pread` |

The cold figures for `pread` are from the kept store, which chooses it there. A page fault keeps its processor, so goroutines gain nothing under a mapping. The store asks `mincore`
about one read in 256, and leaves the mapping from about 1% of misses. The first version sampled after
the prefetch had already touched the page, and so could never have seen a miss; reading the code found it.

**A checksum on every read.** Verifying a page once and remembering that would be cheaper, but a page
can be evicted and come back wrong. Blocks of about 600 bytes make it affordable: CRC is about 5% of a scan.

**Prefetching batches.** I expected an exact scan to take 0.4 µs, and it took 1.65. Nearly all of that
was two dependent misses, in the directory and in the block. Loading those for 64 lookups first brought
1.16 µs to 0.67. From disk, the same call starts a batch's reads together: 25 µs of CPU a bucket against 89.

**Huge pages.** An aligned write of 2 MiB is cached as one page. A random 600-byte copy from a mapping fell
from 779 to 485 ns, and an exact scan from 0.93 to 0.78 µs. Such writes cost 0.73 ns a byte against 0.30, so
bulk loads, whose files are soon merged away, do not use them.

**Cell size.** Cells of at least 384, 192 and 96 bytes gave 28.5, 29.0 and 29.5 bytes an entry, exact scans of
0.78, 0.85 and 0.63 µs, and buckets of 1.6, 2.1 and 2.1 µs. No gain stood out of the noise, so the largest stayed.

**Recent entries.** During ingestion an exact scan cost twice as much. I blamed the memory segments and gave them
bitmaps of what is occupied, for little gain (1.84 to 1.65 µs): the cost was the one light file above the base.
With a bitmap for light files too it was 1.30. Buckets gained nothing that I could measure.

**The filter for new generations.** Sifting new entries against earlier steps of their own context was a third
of a bulk load's CPU. A Bloom filter removed that, and then itself took 27% of a node's CPU in cache misses and
atomic writes. A region for each generation, and a lock, brought it to 13%. A context of more than about
3 million entries overflows its region, and is probed as before.

**Flushes in pieces.** A flush first wrote one file over all slots. Such a file is freed only at the end of a
sweep, and with merges starved of CPU a load peaked at 1,428 MiB for a final 1,094. Flushes are now cut at
8 MiB. I did not measure the peak again.

**Dead bytes by sampling.** Counting each generation's entries in each file would cost contexts times files.
A sample of up to 512 generations in each file costs 1 KiB, and is enough to choose merges.

## What is left

- With millions of contexts, a bucket costs 0.6 µs an entry, in misses on the table and the records.
- A damaged record file costs a copy of the whole store, although only its records are lost.
- Nothing slows Apply when merges fall behind. A later sweep takes the whole backlog at once, and until then
  lookups read more files.
