# A saturated node falls behind the log

**[Fixed later](bugs/overload-stalls-ingestion.md). The cure below was tried and dropped.**

## The problem

One run of `lookup-cold` at the standard size and 40,000 a second, on a reopened folder, collapsed for half a minute. Nodes logged "giving up the lease, so as not to delay ingestion" three times, and 3.4 million hashes were overdue at the end. A node without a lease forwards its apps' lookups and loses its gateways, so the other two were overloaded in turn. The catalog blamed a node's disk. No answer was wrong.

It had [happened once before](lookup-priority.md#priority), and was then put down to the disk. It also happened at 48,000 a second after we deleted the workers' key files, so that all hashes reached the nodes. Both new cases had [the longer priority](priority-in-bursts.md), and we have not ruled out that it makes this likelier.

## The suspect

A round waits for dedup, which yields to lookups after every 512 entries. A flush yields after every 128 KiB, and holds the store's writer meanwhile. From reading, one such yield on a full core lasts several stints of the loop and the queue's worker, or tens of milliseconds. A large round then takes over the 2 s that a node is allowed.

Of 105 dumps of goroutines at 52,000 a second, 7 had dedup waiting in a yield, 2 had it waiting for the disk, and 12 had the log being written or synced. That run lost no lease. So the yields are a part of it at most.

## What was tried

After a yield, the work kept the processor for a quarter of the time that the yield had taken, up to 4 ms. Each row is one run on a busy machine, without the workers' key files.

| | | Mean acknowledgement, s | Leases given up | Over 40 ms |
|---|---|---|---|---|
| Cold, 2^26 hashes, 48,000 a second | Before | 1.6 | 1 | 51% |
| | For dedup, flushes and merges | 6.7 | 2 | 89% |
| Cached, 2^21, 70,000 a second | Before | 0.38 | 0 | 0.3% |
| | For dedup | 0.41 | 0 | 0.3% |
| The same at 62,000, with all nodes on one core | Before | 0.49 | 0 | 15% |
| | For dedup | 1.16 | 0 | 28% |

The second row inherited the first's backlog of merging, so that pair says little. But nothing showed a gain, and the change was not kept. The cached runs did not show the fault at all, so look next at what only a cold node does: dedup's waits for the disk, and the goroutine that finishes reads, which never yields.
