# Reading ahead of the applier

## The problem

One goroutine applies the log. On a table that is larger than its cache, it waited for the disk once for each old context that a step removes or updates, and for each new sample. A step of deletion or migration reads thousands of rows in turn.

## The method

We recorded a member's log during `big-catalog`: 80,000 advertisements from 1,000 chains, beside the standard stream, on a seeded table of 16 million contexts and 3.7 GB, with `--cache-mib 257`. One member alone then applied that log to the table from before, with an empty page cache, and we read `hushdex_catalog_apply_seconds_total`. For a slow disk, a throwaway patch added 0.4 ms to each small read. The machine was busy.

| Seconds in the applier | Without | With read-ahead |
|---|---|---|
| This disk, at 0.1 to 0.25 ms a read | 11.7, 10.7, 13.8 | 8.7, 10.1, 9.4 |
| … of which for contexts | 1.0, 1.0, 2.3 | 0.2, 0.3, 0.4 |
| With 0.4 ms more | 23.3, 25.4, 23.5 | 14.6, 15.6, 14.8 |
| … of which for contexts | 7.6, 9.2, 8.6 | 1.1, 1.3, 1.2 |
| … and for samples | 3.2, 3.8, 3.6 | 3.1, 3.4, 3.2 |
| The process's CPU seconds, on the slow disk | 17.3, 17.6, 15.3 | 17.7, 19.0, 19.3 |

## What was chosen

The ledger lists the keys that a step will get (`Ledger.Reads`). While the applier works through a batch of up to 512 entries, another goroutine asks for those lists on a snapshot, and reads the keys that pass the filter, 16 at a time. That only warms Pebble's cache, so it cannot change an outcome. It costs about a tenth more CPU, since each step is decoded twice, so a member whose table fits in its cache does not do it.

The first version skipped batches of under 16 kB, as a sign that the applier keeps up. That was wrong: a step of deletion has a few bytes, and reads the most.

## What was not built

- **Applying each batch twice,** first on a scratch copy, needs no list of keys. But that copy waits for the same reads in turn, and doubles the CPU.
- **Reading ahead for samples.** Which entries are sampled follows from the context's generation, which the ledger gives out only as it applies the step. It could be guessed by counting, but one refused step would spoil the guesses for the rest of the batch. It would save 40 µs an advertisement on the slow disk, and 7 to 14 on this one. This is now the applier's largest wait.

## Is one applier the limit?

At 10,000 advertisements a second it is one. In the replay above it took 108 to 126 µs for each, which allows 8,000 to 9,300 a second. The disk is little of that: contexts took 3 to 4 µs, and samples 6 to 14. Reads of cached rows took about 32, which [later changes](applier-cost.md) are meant to save.

In [the run with 80 million contexts](big-catalog.md#the-runs), also from before those changes, each member spent 41 s on at most 300,000 advertisements. That is at least 137 µs each, or at most 7,300 a second.
