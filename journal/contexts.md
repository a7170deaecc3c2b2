# Five million contexts

**Partly superseded:** the cost of a lookup, by [named-records](named-records.md); a node's memory, by [block-cache](block-cache.md).

## The problem

Every node keeps every context's record, and the catalog keeps a row for each context and each advertisement. The standard workload has under a thousand contexts, which hides both costs. Five million must fit a machine with 4 GiB, and only the store had been measured at that size.

`hushdex-lab bench contexts` loads them through 64 signed chains, one advertisement of four hashes each, beside a million standard hashes. So nine entries in ten have a record that no other entry of their bucket shares. It kills and restarts every process, and then sends half of all lookups to those hashes, with the standard stream running.

## Measured

One run, on 5 cores of a busy machine with the data on tmpfs (24bd989). No answer was wrong.

| | Node | Catalog member | Worker |
|---|---|---|---|
| Most memory of one process, without page cache | 431 MiB | 511 MiB | 162 MiB |
| Its folder | 1.2 GiB | 970 MiB | empty afterwards |
| CPU of all such processes for the load | 159 s | 2,261 s | 981 s |

The load took 14 minutes, and the restart 2.2 s. The generator took 13 GiB. Reopened on 3 cores (d440b7e), the cluster held 35,700 lookups a second, 11,900 a core. Three nodes with few contexts held 130,000 on the same cores, without a search for more.

**Memory was not the problem that we expected.** No role comes near 1 GiB. Two other things were:

- **The catalog limits the load**, which averaged 6,000 advertisements a second. At 1.4 million contexts, 42% of its time went to reads of its table, most for rows that did not exist yet: Pebble's `Get` does not use the filters of the last level. 52dbbb0 makes it use them; we did not repeat the load. Another 28% was compaction.
- **A lookup costs a node about 33 µs** in large batches. 35% of the profile is waiting for memory: the table of contexts and then the record, for each entry, although those loads already overlap. 13% was finding whether a record is in the frame already, two thirds of it in checking guesses that were wrong. [That is fixed](native-protocol.md#records-in-a-frame).

## Forty million, in the store alone

`go test ./internal/read/store -bench Store -entries 40000000 -contexts 40000000`, on disk with a warm cache:

| Contexts | Heap | Disk | Open | Exact scan | Bucket |
|---|---|---|---|---|---|
| 5 million, two entries each | 130 MiB | 1.1 GB | 0.7 s | 1.5 µs | 10 µs |
| 40 million, one entry each | 710 MiB | 7.6 GB | 7.3 s | 3.1 µs | 26 µs |

The heap is what stays live, and Go's collector lets it double. So such a node needs an estimated 2 GiB of its own, and page cache for all the records: a bucket reads each of its 30 or so records by itself, and they are not fetched from the disk together. A first, shorter run on a shared core gave 88 µs a bucket, which we did not explain. The catalog was not run at this size.
