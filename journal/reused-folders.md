# Why a reused folder held fewer lookups

## The problem

Three runs of `lookup-cold` in one folder held 39,700, 28,000 and 23,500 lookups a second per core. In another folder they held 39,700, 35,400 and 21,500. In the late runs the catalog took up to 0.4 of the two cores, where 0.1 is usual. The host was noisier too.

**Kept: the table's base level holds 16 MiB, and a paced compaction pauses less often.** Both are measured as work and CPU time. The held rate was not searched again, since the machine was full.

## The cause

We repeated the runs with 2^24 hashes in a million contexts, at a fixed rate, and sampled each process's CPU every second. Nothing grew steadily. But two members in the third run, and the other in the fourth, rewrote their whole table of 280 MiB. The one that we timed took 0.25 cores more for 35 s.

A quiet member flushes its table every minute, and each start adds a flush for the filter. Pebble compacts level 0 after eight flushes, however little they hold, and here that was about 5 MB. Keys are random, so this rewrites all of the base level. [We had raised that level to 512 MiB](cheaper-uploads.md) for bulk loads, so a table of up to 570 MiB had no other. Any cluster did this every eight minutes. ab2859b0 has the same settings, but for the flush at a start. We did not find out why its runs did not fall.

## The base level

Pebble alone was given random rows. The figures are MiB that compactions wrote, in single runs. A quiet minute has 500 uploads.

| Base level, in MiB | 512, as before | 128 | 64 | 32 | **16** |
|---|---|---|---|---|---|
| Loading 6 million uploads | 4,205 | | 4,119 | 4,622 | 4,746 |
| The second quiet hour, with a million | 1,920 | | 376 | 277 | 134 |
| The second quiet hour, with 6 million | 3,542 | | 537 | 336 | 51 |
| The first compaction after a load of 275 MiB | 277 to 279 | 126 to 283 | 97 to 205 | 94 to 249 | 111 to 238 |
| The next two | 280 to 284 | 89 to 177 | 52 to 95 | 25 to 75 | 2 to 15, and once 95 |

The loads of 6 million left 44 to 186 MiB in level 0, which blurs that row. The ranges are over four loads, which left 1, 3, 5 and 7 flushes in level 0.

We chose 16 MiB. It makes a load's compactions 13% larger, which is about 1 µs for each upload on each member. A large table gets one or two more levels, which are small. No table over 1.4 GiB was tried.

On a copy of the cluster's folder, the compaction that had written 280 MiB in 35 s wrote 4.5 MiB in 1 s.

## The pauses

[A quiet member's compactions write 8 MiB a second.](stream-bursts.md) They slept before each write, and Pebble writes 4 KiB at a time. A pause now lasts at least 20 ms, at the same rate. These are CPU seconds to compact the cluster's table, in three pairs of runs side by side:

| A pause at each write | **Pauses of 20 ms** | No pauses, in one earlier run |
|---|---|---|
| 8.5, 10.1, 10.4 | 5.1, 5.6, 5.5 | 4.1 |

## Wrong guesses

| Suspect | Found |
|---|---|
| The deletion queue | It took 0.04 cores in all while it worked off the load's removals, and was gone from the later runs' profiles. |
| Filling and saving the filter | It was in no profile of a measured step. Its flush only brings the compaction a minute nearer. |
| Workers after a restart | With the leader they took over a core for about 20 s. The lab starts its publishers later than the cluster, so every chain was being retried. That ends before lookups begin. |
| A node forgets its inflow | It plans merges as a quiet store would, until the stream resumes. Then it was back at a ratio of about 20. |

The lost skip bits of light files were not measured, and nor were repeats that reach the log.

## What is left

- **The first compaction after a load is still large,** since up to seven of the load's flushes wait in level 0. It comes once, within seven minutes, and with a million contexts takes about 0.16 cores for 15 to 30 s on each member. It can spoil a step of a search.
- A node's light files take memory from its cache until they are merged. In 70 s of the stream, the cache of blocks went from 128 to 102 MiB. The policy is that of ab2859b0. A fresh folder is measured just after a merge, at its best.
- The rest of the catalog's profile is flat: messages, the log and applying steps.
