# What a node does on full cores

## The problem

[The new policy](lookups-go-first.md) had left `lookup-cold` at about 19,000 a second per core. We guessed that nodes spend spare time on small batches until the cores are full, and so lose their priority just when ingestion bursts.

**Kept: the priority comes with the first lookups, and no longer waits until it has seen idle time among them. Longer rounds on full cores were built, and not kept.** We did not measure the first change by itself.

**The guess was mostly out of date.** Meanwhile [lookups had got cheaper](lookup-cpu.md), and ingestion smoother. With those and neither of our changes, one search at the standard size held 26,500 a core. It had `--duration 10s`, on a quiet 32-core machine. That is still short of 32,000.

## What the failing steps show

Commit dcbfc60c changes variants between the steps of one run, in a shuffled order. It sets each second's p99 beside each role's CPU and the nodes' nice values. This is the standard size, on that machine:

| Seconds, at 50,000 and 64,000 a second | Number | Nodes' cores | Catalog's | Workers' | Mean nice |
|---|---|---|---|---|---|
| p99 over 40 ms | 21 | 1.75 | 0.12 | 0.09 | −17 |
| The others | 63 | 1.69 | 0.11 | 0.06 | −18 |

So slow seconds no longer have much more ingestion, or much less priority. The nodes take nearly all of the two cores.

Many failures began in a step's first second. The priority ends in a lull, and then needed half a second and some idle time to return. A rush of lookups at nice 0 can fill the cores before that. Now the same 3 s that end the priority on full cores also start with the first lookups. A lull does not renew them, so lookups that come and go cannot starve anything.

## What was tried

Cells are each step's p99 in ms. The first two columns are one run of a busy machine each, with 2^24 hashes. The others are one run at the standard size, on the quiet one.

| Variant | 50,000 a second | 68,000 | Standard, 50,000 | 64,000 |
|---|---|---|---|---|
| The rule before | 15, 17, 15, 18 | 92*, 37, 22, 27, 44* | 295, 15 | 30, 96 |
| Always nice −20 | 19, 20*, 18, 15 | 25, 25, 24, 31, 25 | 26, 17 | 39, 26 |
| That, with time slices of 0.5 ms | 24, 16, 24, 12 | 125, 24, 21, 25, 17 | 25, 27 | 121, 193 |
| That, with rounds of 2 ms | 13, 21, 21, 16 | 22, 49*, 23, 21, 30* | 31, 19, 24 | 31, 43 |
| That, with room 1 | 15, 16, 23, 20 | | | |
| Always −10 | 18, 17, 16, 20 | 24, 19, 32, 33, 21 | 17, 28 | 250, 44 |
| Always −7 | | 40, 40*, 30, 36, 24 | | |

A star marks a step that the lab called void. Always −20 did best here, but it starves other programs in an overload. Room 1 saved no CPU, and short slices gained nothing.

### Longer rounds on full cores

Commit c92ee97a has rounds of 2 ms from when the cores are under 10% idle until they are over 25% idle. Unlike [the earlier try](longer-rounds.md), it goes by all users of the cores, so it also suits a node with many. This is one run at 74,000 a second on a busy machine, with 2^25 hashes in a million contexts, and 16 steps of 4 s for each:

| Rounds on full cores | Steps with a p99 under 40 ms | Median, ms | Nodes' cores |
|---|---|---|---|
| **1 ms** | 11 | 5.7 | 1.71 |
| 2 ms | 11 | 7.4 | 1.62 |

It saves a twentieth of the nodes' CPU and holds no more, as before. That does not pay for another mechanism.

## A mistake in measuring

To save time we ran two clusters at once on the quiet machine, with separate cores and one disk. That includes all figures above for the standard size. In a second such run, at 55,000 and 63,000 a second, most steps failed with every variant. They included rounds of 1, 2 and 3 ms, and always −20. But one cluster's first two steps held, and so did five of the other's last six, at 63,000. The likely cause is that the two shared the disk's limit, and that one was then running alone. We did not confirm that, nor rule out a slower host. **Run one cold cluster at a time.**

## What is left

- A step that falls behind often stays behind for seconds, even at nice −20. Hedges and moved slots go to replicas that have not cached those buckets, which may feed the backlog. We did not test that.
- At 64,000 a second the servers take about 1.95 of their 2 cores. So 32,000 a core needs cheaper lookups, more than it needs another rule.

## All the changes together

Standard `lookup-cold --duration 10s --near 48000 --cpu-at 32000`, in turn on a quiet 32-core machine, with one cluster at a time. Each program reopened a folder that it had loaded, and the new lab and client drove both. No answer was wrong, and no step was void.

| | ab2859b0 | 399d7f06 |
|---|---|---|
| Held a second per core | 26,967; 22,642; 25,440 | 30,300; 36,088; 32,118 |
| µs a lookup at that rate | 35, 43, 38 | 32, 27, 30 |
| µs a lookup at 32,000 a second in all | 52, 53, 56 | 58, 60, 51 |

**The median is 1.26 times the release's, and the target of 1.6 is missed.** At the same rate a lookup costs no less, so the gain is in the tail: the new program holds until its cores are full. What stands in the way is now [a node's own CPU](lookup-cpu.md), at three times the floor. In two of the new program's runs, the closing 3 s at the held rate without ingestion failed, with p99s of 188 and 48 ms. We did not trace that.

The release itself held more than the 16,800 to 21,900 of earlier days. The machine may differ, and it too had the new client's 8 ms wait for room.
