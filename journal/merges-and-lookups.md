# What a node's upkeep costs lookups

**Partly superseded:** records in memory, by [block-cache](block-cache.md).

## The stream's 1.55 cores

A minute after a load, three nodes took 1.55 cores for a stream whose hashes should cost a tenth of that. We suspected the probes for repeats, and the switch to the resting policy in the gaps between large advertisements.

It was neither. On a settled cluster (`hushdex-lab bench stream`, 2^24 hashes) the three nodes took 0.20 cores. A load leaves several files over each slot, the store then rewrites itself once, and a node rested only as long as it had merged. That is half a core for each node, for a time that grows with the store.

`go test ./internal/node/scan -bench Stream -benchtime 1x -keys 33554432 -contexts 1048576` shows it on one node. Cores in each 10 s after the load, single runs:

| | First four | Last eight | Written |
|---|---|---|---|
| Rest as long as the work | 0.47, 0.26, 0.16, 0.02 | 0.01 to 0.02 | 2.6 GB |
| Rest 8 times as long, unless loading or idle for 3 s | 0.46, 0.20, 0.20, 0.02 | 0.01 to 0.02 | 2.6 GB |
| **The same, unless loading or unchanged for 15 s** | 0.25, 0.12, 0.12, 0.12 | 0.03 to 0.12 | 2.4 GB |

The second changed nothing, because an advertisement of a million hashes is followed by 12 s of silence.

This spreads the work and does not save it, and lookups pay for the extra files for longer. We saw that by accident: the benchmark of answers slept a fixed time for merges, and a named answer went to 7.4 µs, against 3.5 once it waited for them to end. The machine was busy, so the ratio is rough. A cluster was also slow to settle after a load, probably because the catalog's upkeep makes rounds with no change in them. Such rounds no longer count as activity.

## Resting between rounds: removed

dbdea41 also had a node put off its next fetch while lookups suffered, for up to 8 times the last round's work and 250 ms. Since publication waits for the node, that slows every role. We ran `bench lookup` at 12,000 a second for 60 s, with all servers on one core, in turn:

| Lookups late or refused, of 720,000 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Without | 61,431 | 39,861 | 7,262 |
| With | 5,220 | 25,601 | 82,011 |

Each run met another part of the stream, and the machine was busy. So this shows nothing either way. The workers meanwhile got a throttle that also cuts steps smaller, which a node cannot do, and we kept only that.

## Records and a cold page cache

`bench lookup-cold` at 2^24 hashes and a million contexts read far more than one page a lookup, even without ingestion. A fifth of the lookups are from apps, and each needs 32 records from 32 pages, which the kernel evicts as readily as entries. A node now reads a record file into its own memory once lookups have read 256 of its records, up to 160 MiB. A node behind fronts never does. That memory is outside the benchmark's cap on the page cache.

Disk requests for each lookup, on two server cores of a very busy machine:

| | Lookups a second | Without ingestion | With |
|---|---|---|---|
| Records in the page cache | 10,000 | 1.88 | 5.29 |
| The same, with the workers' filter of repeats | 5,000 | 0.93 | 0.88, at a p99 of 573 ms |
| Records in memory, two runs | 5,000 | 0.72 and 0.71 | 2.32 and 2.36, at a p99 of 38 and 27 ms |

Another run of the second row is left out, since three quarters of its data stayed cached. The count is of the whole disk, which other work shared, so it may be too high: beside the 5.29, the processes themselves counted 3.47 pages.

We did not find why ingestion added nothing in the second row. That build still rested between rounds, and the budget of probes is refilled by the round. In the third row ingestion added 8,000 reads a second, which is within that budget of 4,000 for each node. It does not grow with lookups, so at the target's 90,000 a second it would add 0.1. We could not run that rate.
