# A disk whose reads vary is not overloaded

## The problem

A node allows as many reads at once as its disk finishes in good time: 10 ms, or 1.5 times what a read takes when the disk is idle. It measured the idle time while at most four reads were under way, and also lowered it at every quicker read, in case the disk had recovered.

On a disk whose reads vary, as beside a busy neighbour, only the quick reads counted once more than four were under way. The idle time sank, the mean seemed too slow, and the depth fell back to four. The node then refused lookups for as long as the disk stayed so, although that could have taken any number (`store/uneven-disk-refuses-lookups`).

## Options

We ran the real queue against models of disks, at 600 lookups a second for a minute. The first four disks have no queue, and cells are the percentage refused. The last can do 50 reads a second and is asked for 200, and cells are the percentage whose reads took over a second.

| Rule | Exponential, 40 ms | The same, 200 ms | A tenth take 400 ms | 2% take 1 s | Overloaded | Verdict |
|---|---|---|---|---|---|---|
| ab2859b0 | 78 | 94 | 81 | 44 | 0 | |
| Never lower the idle time | 0 | 0 | 1 | 5 | 5 | It never learns that a disk has recovered, and fails `TestDepthKeepsADiskBusyAndItsReadsQuick`. |
| Lower it as before, and judge a period by its quickest read | 0 | 0 | 0 | 0 | 0 | It refused 32% if 95% of the reads take 100 ms, and lets a disk with a cache queue for seconds. |
| Hold it under twice a long average of all reads | 2 | 1 | 6 | 42 | 0 | Three more constants |
| Hold it under twice the period's slowest read | 0 | 0 | 15 | 43 | 0 | |
| **The same, and cut only if a quarter of the period's reads were slow** | 0 | 0 | 0 | 0 | 0 | Chosen |

We had hoped that deleting the one clause would do. But a burst that drains leaves four reads under way that have waited for all the others, and their time then passes for the idle one.

With real processes, the script now has none of 39,000 lookups refused.

## The node that went on refusing after a move

[`flap-move` once ran out of time](bugs/moves-outlast-fault-scenarios.md), with 100,907 of 165,468 lookups refused. We had suspected the two nodes that were frozen, or reads that never ended. But one group of three cannot refuse 61%, and all nodes shared one busy disk.

Six plain runs of ab2859b0 showed nothing. We then gave the whole cluster the script's disk, and made its direct reads uneven from the last fault on. One run each, with seed 42:

| Mean read | ab2859b0 refused | Now |
|---|---|---|
| 40 ms | 113,585 of 173,361 | 1,091 of 166,387 |
| 100 ms | 114,581 of 154,549 | 2,074 of 168,783 |

Both runs of ab2859b0 ended with the original's very error, so this is the likely cause. The original kept no metrics that could prove it. The new runs also passed their minute, but for another reason: on such a disk, acknowledgements do not keep up with the lab's stream, as they had not with ab2859b0.

We also read every path on which a lookup holds a slot, or the router awaits the node's own disk, and found none that drops one.

## A disk whose delay jumps

At each jump the depth fell to four, and then grew by a quarter every 0.1 s. The models take 1 ms for a second, and then 80 or 200 ms for three, over and over. The last column is the overloaded disk above.

| Rule | 80 ms, refused | 200 ms, refused | Overloaded, over a second | Verdict |
|---|---|---|---|---|
| As above | 27 | 56 | 0 | |
| Double the depth, always or after a period without a slow read | 0 | 30 | 8 | It overshoots. |
| Quadruple it while reads take the idle time | 0 | 56 | 10 | The same |
| Undo the last cut once its slowest read counts as timely | 0 | 18 | 0 | A second cut forgets the first. |
| **The same, for a whole series of cuts** | 0 | 0 | 0 | Chosen |

On 18 models of disks that do queue, with 1 to 16 channels and a delay that jumps, the change altered no figure. No real disk was tried.

## A queue that drains passed for distance

`TestAFloorHoldsAtTheDisksBehindAFront` failed about once in 40 runs, with a request of 42 ms against a limit of 40. No commit had caused that. When the flood left a node alone for a moment, the queue at its disk drained, and the last four reads counted as idle ones. That allowed a deeper queue, whose last reads were slower still: from 7 slots to 29 in 0.7 s. A reader within its floor cannot pass reads that are under way.

Each rule ran on the models above with other seeds too. Cells count the seeds that fail a test's limit.

| A read that ends with few under way, but overlapped a crowd | Disks without a queue | The overloaded disk | The front's test: worst request of 150 runs, ms |
|---|---|---|---|
| Counts in full, as before | 0 of 20 | 7 of 30 | 44, and 40 or more in 4 runs |
| Does not count | 4 of 6 | 0 of 30 | |
| Counts only at the least depth | 0 of 6 | 6 of 30 | |
| Counts for its time since the crowd | 6 of 6 | 0 of 30 | |
| That, or the idle time if that is more | 2 of 6 | 0 of 30 | 36 |
| **That, unless a later read has passed it** | 1 of 20 | 0 of 30 | 34 |

The chosen rule's one failure refused 10% where 5% are allowed, on the disk of which most reads take 100 ms.
