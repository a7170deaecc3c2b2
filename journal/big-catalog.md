# A benchmark with a large table

## The problem

No table had had more than 21 million contexts. Loading 200 million would take hours, and hundreds of gigabytes on the nodes.

## The options

| Option | Outcome |
|---|---|
| Made-up rows beside the workload's | The stream then touches none of them, so every old context that it changes is still in a cache. |
| Compute each chain's past from the workload, and give nodes the liveness and a sample of entries | Not built. It would repeat the ledger's, the sealer's and the store's logic in the lab, and the checker would have to know the sample. |
| **Load for real the uploads that the stream will change, and seed copies of their rows around them** | Chosen |

An advertisement of the workload changes an upload from half way back in its chain. So once each chain is as long as the stream will be, every removal and update is of a loaded context. Seeding rewrites the table, so each such context lies in its own block among the copies, and is cold. Nodes hold all that is ever looked up, and the usual checker applies.

The copies have the loaded contexts' values, later advertisements and samples, and pass the ledger's audit. They go into three levels, each a tenth of the next. In one level, reads would be cheaper, and compactions would have nothing to do.

No copy is ever looked up, and a replaced member's copies are checked only by its table's size and its blocks' checksums. It does not show nodes with that many contexts, or one provider with half of them. No row of the copies is ever deleted, and the stream is too short for the deletion queue to come due.

## The runs

One run each. `--cache-mib` is 7% of the table, and the page cache is dropped every 2 s. No run had a wrong answer among those that reported.

| Contexts; table | Machine | Chains; offered a second | Acknowledgement: p50, p99 | Other results |
|---|---|---|---|---|
| 30 million; 6.7 GiB | 3 busy cores | 1,000; 800 | 0.14, 0.22 s | A member held 456 MiB, a 15th of the table. |
| … all members killed | | | 0.16, 2.9 s | Ready after 0.6 s, with their filters after 1.6 |
| … one replaced | | | 0.57, 1.1 s | [The copy](copy-by-files.md) took 24 s. |
| 16 million; 3.6 GiB | 3 busy cores, which were full | 1,000; 2,000 | 1.2, 3.6 s | |
| 80 million; 18 GiB | 20 cores of a 32-core machine | 5,000; 10,000 | 10, 27 s, and unfinished | 5,600 a second were acknowledged. The lab ran out of file descriptors, and the host took cores away. |

A context took 239 to 241 bytes at every size. Seeding 80 million took 66 s, and the members' first filters 54 s.

## What failed

- **200 million, with 5,000 chains at 2,000 a second.** The table was seeded, and members started on it and saved filters of 1.6 GB. We had allowed the run 430 s, which was too little, and it ended without a report. So the target's own size has no figures. Allow 15 minutes.
- **110 million, for the copy.** All members reported that outcomes differed, as they first started on the seeded table. A member flushes a quiet table once a minute, so it applied the load's last steps again. The limit of small contexts follows the number of contexts, which seeding had raised, so those steps could end otherwise. The smaller runs had not shown it. A small cluster then confirmed the cause. With 20 unflushed contexts of 50 hashes, all members differed once seeding had passed the limit's step at 2 million contexts, and none did at 1.9 million, without seeding, or with a flushed table. The lab now waits for the flush, and checks that the members agree before it plays.
