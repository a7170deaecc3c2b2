# Longer rounds save CPU, and lose the tail

**Superseded** by [rounds-by-load](rounds-by-load.md).

## The problem

Three nodes share two cores in `lookup-cold`, and the kernel leaves two of them on one core for seconds. So each must get by on half a core, which at 45,000 a second is 33 µs a lookup. Messages and submissions are over half of a node's cost, and longer rounds let lookups share them. [Rounds of 2 and 3 ms](lookup-priority.md#what-failed) had been inconclusive. We guessed that longer ones would also leave the idle time on which the priority depends.

**Kept: rounds of 1 ms.** Commit e2d1687c has rounds that double up to 4 ms while a one-core loop rests for under half its time, and that collect their reads in between.

## What was tried

These are at the standard size, on a busy machine. A throwaway build changed variants in a shuffled order: every 250 ms in one run of 20 s at 38,000 a second, and every second in one of 70 s at 42,000. *Early* means that reads are collected during the rest, and not in the next round. Answers then wait for the others of their stream.

| Rounds | Nodes' µs at 38,000 | At 42,000 | Median, ms | p99, ms | Over 40 ms |
|---|---|---|---|---|---|
| **1 ms** | 42.0 | 37.5 | 5.9 | 29 | 0.1% |
| 1 ms, room 1, answers wait | 40.7 | | | | |
| As in e2d1687c | 39.6 | | | | |
| 2 ms, early | 39.7 | | | | |
| 4 ms, early | 37.0 | | | | |
| 4 ms | 35.5 | 34.7 | 13.8 | 49 | 1.9% |
| 4 ms, always at nice −20 | | 34.0 | 13.3 | 44 | 1.5% |
| 4 ms, room 1, answers wait | | 33.3 | 13.1 | 41 | 1.0% |
| 6 ms | | 33.2 | 17.9 | 54 | 3.6% |
| 8 ms, early | | 33.4 | 14.3 | 53 | 2.6% |
| 8 ms, early, room 1 | 34.3 | 32.7 | 14.3 | 47 | 1.7% |

The first row's tail is flattered, since the other variants left it idle time and so its priority. A third run, at 45,000 a second and nice −20, changed every 4 s. There, early rounds of 3 ms had 4.5% over 40 ms against 16%, but none of their seconds had a p99 under 34 ms, and the best of 1 ms had 24. So longer rounds may soften an overload, and hold no higher rate.

## Why

A node that is short of CPU has long rounds anyway, so the saving shrinks toward the limit: from 6.5 µs to 2.8 for 4 ms. The delay stays. A gateway's cold lookup waits up to three rounds: for room, to be read, and for its read to be collected.
