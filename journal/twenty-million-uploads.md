# Twenty million uploads

`uploads` and `contexts` had never run at their size. The questions were what grows with the uploads, and whether their cost stays flat.

**A node's heap had one part that grew with its store, which is fixed. The cost in CPU is not flat, and half of f9691e9's is still missed.** No sampled answer was wrong.

| Target | Result |
|---|---|
| Half of f9691e9's CPU | **Missed:** 0.66 to 0.86, at 300,000 |
| At 20 million, at most 1.3 times the cost at one | **Not shown.** The 20th million had 1.14, but the 12th to 16th had 1.43 to 1.58. |
| 0.8 of the rate of lookups without uploads | 1.07, in one run at a quarter of the size |
| Under a byte each in a gateway | 0.55, in that run |
| The same in a node's and a front's heap | **Missed** in that run: 2.3 and 1.5. About 0.7 and 0.5 are left after a restart. |
| Twice the groups halve a node's disk | Met: 113, 58 and 30 MiB with 1, 2 and 4 groups, for 200,000 uploads |
| Two billion generations open in 10 s and 1 GiB | Met: 3.5 s and 967 MiB of live heap (`BenchmarkGenerations` at d64b7212) |

With the defaults, 20 million uploads take 65 GB on the nodes and 23 in the catalog, and the standard index 15 more. That did not fit on the machine. So one run had all 20 million with a lower limit for small contexts, and the other had the usual limits at a quarter of the size. Both had 8 cores of a machine whose load was between 100 and 370.

## The full load

This was `bench uploads` at d64b7212, with `catalog small-contexts 16`, so 5.9% of the uploads were large. The generator shared the servers' cores. Members had `--cache-mib 2048 --log-retention 256`. They and one node of three were on a memory disk.

Just before 17 million we stopped it, because the machine was short of memory. We then resumed it with a throwaway build of the lab, the fix below, and `--cache-mib 2048` for the nodes. A false start added 0.4 million uploads of other providers, and ended with SIGKILL for every process. So there is no single figure for the whole run. The part with one chain was not run.

| Million | µs for each upload | Catalog | Workers | Nodes |
|---|---|---|---|---|
| 1 | 505 | 221 | 241 | 43 |
| 2 to 4 | 546, 633, 645 | | | |
| 5 and 6 | 651, 628 | 331 | 237 | 72 |
| 7 to 11 | 658, 607, 675, 698, 723 | | | |
| 12 to 16 | 764, 744, 800, 754, 724 | 419 | 245 | 93 |
| 18 and 19, after the restart | 973, 909 | 581 | 248 | 112 |
| 20 | 574 | 279 | 212 | 83 |

The last million flatters the result. Other work left those cores just then, and the members' filters were new. The workers' cost does not depend on the size, so it can serve as a control: scaled by it, the ratio is 1.29.

At the end, 6,000 sampled lookups were right. A node had 12.0 GB, and a table 7.5 GB for 19.4 million live contexts. The live heaps were 85 MB in a node, of which 42 were for the large contexts, 65 MB in a worker, and 456 MB in a member, of which 388 were its filter.

| | |
|---|---|
| The cluster is ready after the stop; after the kill | 10; 13 s |
| A new front, which copies about 1.1 million large contexts | 3.3 s |
| A backup, of 8.3 GB | 72 s |
| An empty member's copy, beside other work | 172 s |

A new gateway was timed only in the smaller run.

## What grows, and the roofline

These are µs for each upload, from single profiles of all three members:

| | At 2 million | At 13 million | Floor |
|---|---|---|---|
| Compactions | 19 | 102 | About 20, if each row were rewritten three times |
| Point reads | 34 | 51 | About 10, since one advertisement in ten reads an old row |
| Refilling a full filter | 0 | 53, but only while it lasts | About 10, spread over all uploads |
| The rest | 191 | 193 | About 35 |

By then a member had written 78 GB for a table of 5. Keys are random, and the table is flushed every 5 s so that the log can be trimmed. So about 100 MB of flushes are merged with a base level of 450, and that again with the next. A member without its filter, as after a restart, spends far more on point reads: the leader's were 48% of its CPU.

The workers take about 250 µs: 110 for requests, 51 for signatures, and nothing else that stands out. The nodes' share grows with their merges. [The floor for all roles](cheaper-uploads.md#profile-and-roofline) is still about 120 to 150.

We tried none of these. The gains are estimates, and half would need 30% of the whole:

| Option | Gain | Why not |
|---|---|---|
| A smaller base level, or less growth between levels | None | By arithmetic, a row is written 12 to 14 times either way. |
| Four times as much in each flush | 4%, at this size | A restart would replay more log. |
| Keeping values outside Pebble's levels | Up to 10%, at this size. Keys are a fifth of a row. | It changes the table's format. **This is the one to try next.** |
| Reusing the workers' goroutines, whose stacks grow each time; sorting a batch before it is inserted; cheaper additions in the signature tables | About 2% each | That is below this machine's noise. |

Against f9691e9, in turn, with `bench uploads --quick --only many --uploads 300000 --cores 6` on a memory disk. The new program is 3b2ee33a with the fix below. Other work was given these cores during the third pair.

| | µs for each upload |
|---|---|
| f9691e9 | 616, 645, 587 |
| New | 437, 426, 503 |

## A node's heap

[An earlier run](small-contexts.md#in-a-cluster) showed 3.9 bytes for each upload, and we had put that down to buffers. That was partly wrong. At 13 million, the largest item in a node's heap was the files' *fences*, which mark each block that is not the first of its cell. With inline records, eight entries fill a block, so ordinary cells have fences too. They took 32 bytes each, outside `--cache-mib`. At that rate a store of 1.5 TB would have had 4 GB.

An exact lookup reads a cell of up to two blocks whole. So an open file now drops those cells' fences, and keeps the rest with its directory, where the cache counts them (ea80b32b). No format changes. The cost is that a scan which ends inside such a cell may read one more block. We did not measure that.

| The same store, opened by each program | Fences | Heap, MB | Directories, MB |
|---|---|---|---|
| 9.0 GB, during the load | 788,000 to 309,000 | 78 to 50 | 67 to 77 |
| 1.6 GB, at rest after the run below | 104,000 to 732 | 14.0 to 10.5 | 8.5 to 8.5 |

## Lookups beside the uploads

This was one run of `bench contexts --hashes 16777216 --contexts 250000 --uploads 5000000`, with all 12 nodes on a real disk. The program was 3b2ee33a with that fix, and with the limit's second step at a quarter too: 500,000 contexts.

| | Before | After | Bytes for each |
|---|---|---|---|
| Lookups held a second, on 2 cores | 11,570 | 12,325 | |
| kB a lookup | 2.4 | 4.0 | |
| A node's disk; its heap, in MB | 300; 22.8 | 1,592; 33.8 | 272; 2.3 |
| A new front's heap | 33.0 | 40.3 | 1.5 |
| A gateway's records | 20.7 | 23.3 | 0.55 |
| A member's disk; its heap | 193; 43 | 2,051; 135 | 391; 19 |
| A new front; a new gateway, in seconds | 0.44; 0.37 | 0.37; 0.42 | |

Uploads do not make lookups faster. The ratio of 1.07 shows the machine's noise, and that any loss is within it.

To see what the heaps keep, we restarted the cluster. A node then had 22 MB, and the front 11, both less than before the uploads. In their profiles, all that can grow with uploads came to 3.3 and 2.2 MB: the bits of live contexts, tags, the new large contexts, and the files' samples. So the rest is probably bounded buffers, such as the node's second filter of 8 MiB. If so, both would be near one byte at 20 million. That was not run.

## The figures that the manual gave

The lab's *upload* is one advertisement and one context, with 5.2 hashes on average. This is what each live one added to a cluster of 12 nodes that took 5 million:

| | Disk, in bytes | Memory, in bytes |
|---|---|---|
| A node | 1,090, divided by the number of groups | 2.3 of heap after the load, and about 0.7 after a restart |
| A front | Not measurable | 1.5 of heap when it is new, and about 0.5 after a restart |
| A gateway | None | 0.6 |
| A catalog member | 390 | 19 of heap |

Twice the groups halve a node's disk. With fewer than five groups, though, uploads take more of it than large contexts would.

In a bulk load, an upload takes 500 to 800 µs of CPU in all servers together, with three members and one group. The largest load had 20 million uploads, with the limit fixed at 16, on 8 cores of a busy machine:

| With 17 to 20 million uploads | |
|---|---|
| Uploads a second | 5,700 to 10,500 |
| A member's table | 7.5 GB |
| `hushdex catalog backup` | 72 s |
| The whole cluster is ready after a stop; after a crash | 10 s; 13 s |

The members' folders were on a memory disk, so a real disk may be slower.
