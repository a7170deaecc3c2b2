# What an upload costs the catalog

**Continued in [cheaper-uploads](cheaper-uploads.md).** The aim was half of f9691e9's CPU for an upload, and at most 1.3 times as much at 20 million as at one. We gained about 15% in the catalog, little overall, and ran only a million.

## Where the time went

In a profile at a million uploads, point reads of the table took 32% of the members' CPU, and compactions 17%. Nothing else stood out. Each member read an advertisement's row, its mark and its context, and the leader read them again for the worker. Only the mark exists, so only that read gets past the Bloom filters.

## What was tried

One table took 2 million uploads from 64 chains, with no cluster around it. These are single runs, side by side on a busy machine, in µs of CPU for each upload of each half million. The two series had different settings of the collector.

| | µs | Write amplification |
|---|---|---|
| Before | 141, 179, 186, 206 | 9.2 |
| A cache of 2 GiB | 144, 185, 190, 185 | 8.6 |
| That, and no compactions for tombstones | 143, 176, 181, 172 | 6.6 |
| Before, second series | 122, 134, 140, 144 | 9.1 |
| **Both, files of 16 MiB, and no marks read for a chain that has skipped and rejected nothing** | 96, 106, 110, 100 | 6.9 |
| That, with a larger level 0 and base level | 93, 94, 113, 113 | 6.3 |

The files and the marks were not measured apart. The last row was no better, and was left out.

We had expected most from the cache, since Pebble takes its memtables out of the 128 MiB that it had. But at this size the blocks in use took only 73 MB. The larger cache and files, and the higher limit of open files, are for tables of hundreds of gigabytes. They follow from Pebble's options, and no such table was built.

## In a cluster

`bench uploads --uploads 1000000`, on 4 cores and a memory disk, in turn. The machine's load was between 100 and 1,100. No answer was wrong.

| µs for each upload | All | Catalog | Workers | Nodes | From one chain |
|---|---|---|---|---|---|
| f9691e9 | 843, 822 | 488, 481 | 303, 297 | 52, 44 | 1,244, 1,103 |
| 9c76459 | 800, 765 | 414, 393 | 313, 305 | 72, 67 | 1,218, 1,097 |
| 6ff0ee7, at the worst of that load | 845 | 448 | 320 | 77 | |

Nodes cost more, since this one group stores each record five times. In the last run's profile, compactions were 9%, and point reads still 32%. The leader's queries for the workers were 19%.

Half cannot be had from the catalog alone: the workers take 300, a third of it for signatures. The next things to try are to write no mark for each queued advertisement, and to read a step's rows in the order of their keys.
