# The stream costs little over half as much, and its bursts are lower

**Problem.** In `lookup-cold` the catalog and workers took 0.27 to 0.4 of the two cores, where the hashes' floor is 0.08. Most slow lookups fell in their bursts, and [a node that may not raise its priority](lookups-go-first.md#the-priority) has no defence against those.

**Kept: three causes removed, and one rule for what remains.** The mean fell from 0.28 cores to 0.16 and 0.15, which just misses half. The busiest tenths of a second fell from 1.0 cores to 0.6. No outcome of the ledger changed. **A better tail is not shown:** the runs overlap.

## What the bursts were

We read each process's CPU clock every 20 ms, and took profiles with `perf`.

| Burst | Cause | Share of all the CPU |
|---|---|---|
| One worker took 0.75 cores for 2 s, for an advertisement of a million repeats. | Each step read and matched the context's whole file of keys. Beside lookups a step has 8,000 to 30,000 hashes, so that was 30 to 120 passes. | 17% |
| The same | Three SHA-256 blocks for each hash, one after another, of which one is always the same | 10% |
| Such an advertisement began with 1.3 cores for a tenth of a second. | The throttle held back steps, but not the fetching and sealing of the next ten chunks. | |
| Every second, all three members took 10 ms each at the same moment. | A step of the sweep. Each of its 256 rows needs a context from another block of the table. After a load, the pass lasts longer than any benchmark. | 13% |

We had expected compactions and the collector. Neither showed: the table was at rest, and collecting took 3%.

## What each change gained

Each run was 38 s of the same stream, on a copy of one folder: `lookup-cold --hashes 8388608 --contexts 250000 --rate 5000 --records-mib 0`, on two server cores of a busy machine. Cells are cores, of the three members and two workers together. Each row adds to the one above. The nodes, whose work was the same throughout, took 0.42 to 0.53.

| | Mean | Of that, workers | Of 100 ms: p90 | p99 | Most | Of 20 ms: p99 |
|---|---|---|---|---|---|---|
| Before, two runs | 0.28, 0.28 | 0.17, 0.17 | 0.77, 0.77 | 1.02, 1.04 | 1.17, 1.14 | 1.33, 1.35 |
| Two SHA-256 blocks at once (9b7f6e60) | 0.25 | 0.14 | 0.67 | 0.95 | 1.21 | 1.24 |
| A context's keys stay in memory (ae44da57) | 0.18 | 0.07 | 0.41 | 0.68 | 0.97 | 1.07 |
| The sweep gives way to lookups (0a7bbfbe) | 0.16 | 0.07 | 0.35 | 0.71 | 1.03 | 1.05 |
| Chunks are paced (6106a0c6, with 98f116f8), two runs | 0.16, 0.15 | 0.07, 0.07 | 0.37, 0.35 | 0.57, 0.60 | 0.79, 0.78 | 0.81, 0.87 |

- **Sealing.** The salt's block is hashed once for a chunk. The key's block and the mask's then go through the SHA instructions side by side, since each mostly waits for itself. `BenchmarkRun` went from 420 ns a hash to 133. That is for 34-byte hashes in format `compact`, on x86-64 with those instructions. All else takes the old path.
- **Keys in memory.** An advertisement that takes several steps reads the file once, into a hash table. `BenchmarkMillionRepeats` went from 540 ns a hash to 100. A worker holds 64 MiB of such tables at most, and past that reads the files as before. The table may omit a key, which only lets a repeat through, so keys that are aimed at one place cost a bounded time.
- **The sweep** takes a step for every 100 advertisements and not 25, and otherwise every 4 s and not 1, while the cluster serves lookups. That puts work off, and saves it only in that passes come less often. Rows that could go stay up to four times as long. From about 800 advertisements a second the pace is as before.
- **The rule:** an advertisement's chunks are fetched at no more than twice the throttle's limit. So it does nothing without lookups, or for a far publisher. It delays a large advertisement by up to half a step, or 62 ms, and one of a single chunk not at all.

## The tail

These runs were in turn on the same folder and cores, for 18 s at 46,000 lookups a second, from 8 gateways without records and 1,000 apps. Every process had nice 1, so no node raised its priority. No answer was wrong, and no hash was overdue.

| | Before | After |
|---|---|---|
| p99, ms | 28, 45, 28 | 23, 29, 34 |
| Late or refused | 0.23%, 1.25%, not known | 0.09%, 0.33%, 0.64% |
| Catalog and workers, cores | 0.26, 0.28, not known | 0.16, 0.20, 0.18 |

Our time limit ended the third run of the old program before its report. Nothing here was run at the standard size, or on a quiet machine.

## What it cost elsewhere

These had 2^21 hashes and no lookups, on the same cores, in turn.

| | Before | After |
|---|---|---|
| `repeats --quick --contexts 100`, millions a second | 2.52, 2.38, 2.32 | 3.18, 2.90, 3.16 |
| Its workers' memory, MiB | 155, 176, 182 | 200, 170, 231 |
| `ingest --quick --contexts 1000`, thousands a second | 548, 496, 515 | 388, 590, 586 |

We did not find why one run had 388.

## The lab's share

In a reused folder, the lab served the chains at a new port. So all 420 publishers were down until their next announce, and the workers retried them 1,200 times a second at first, and still 50 times after a minute. That added 0.03 to 0.1 cores, and hid most of our gain in the first comparisons. The lab now keeps its port. Earlier figures from a reused `--dir` include those retries.

## What remains

The catalog's 0.09 cores are flat. A third of that is there without any ingestion. For each advertisement, the leader answers several queries, each with a round trip to a follower, and logs an announce, a step and a share of a publication. About a quarter of the CPU is threads going to sleep and waking.

| Weighed | |
|---|---|
| One thread for each member and worker | 0.21 cores against 0.26, in one run each with the lab's retries. It would help only `hushdex up`, and [a compaction would hold up leases](ingest-cpu.md#what-failed). |
| Smaller steps of the sweep | Its 25 ms would be spread out. But the size is one of the ledger's rules, and each step takes a round. |
| Fewer pings between members | 0.003 cores, by arithmetic |

The nodes' merges are now the largest bursts. They took up to half a core for a second, and were not changed.
