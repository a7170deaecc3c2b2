# The tail

**Partly superseded:** the slow disk, by [own-disk](own-disk.md); the return to a failed target, by [silent-targets](silent-targets.md); priorities and the margin, by [cold-at-full-size](cold-at-full-size.md).

## The problem

With one hop the median was 3 ms, and the p99 was still to be won. The bare program had shown how not to: hedging every lookup after 15 ms took its p99 from 27 ms to between 55 and 223, presumably because an asker that is slow itself finds every lookup late. 1f2b03a had separate rules for a silent target, a slow one, a long queue, a late request and a begun answer, with probes to bring a target back.

## The choice

One estimate for each target: a moving average of its delay, or the age of what it has left unanswered if that is more, plus 10 µs for each query under way. A lookup leaves its preferred replica when that is over twice another's plus a margin. So a stalled node is left before anything is late, and hedges only rescue what was already sent.

- **The margin is 1 to 5 ms, by slot.** Leaving the preferred replica costs cache: a store makes 0.73 reads a lookup without the preference, and 0.5 with it. With one margin all slots would move at once, and with a random one each asker would move different slots.
- **No probes.** The excess over the usual delay halves every 100 ms, so real lookups return, and the hedge covers them. Probes had told gateways that a front was well before it had its records.
- **A slow asker does not hedge.** It knows by its own timer firing over 5 ms late.
- **An answer that waits for the catalog says so,** and is not hedged.

## What was tried

| Change | Result | |
|---|---|---|
| Hedge after 6 ms and 1.5 times the usual delay, in place of 10 ms and twice | p99 13.8 to 16.9 ms against 13.8 to 15.1, three runs each on 12 machines | Dropped |
| Workers at nice 10, the catalog too, or `SCHED_BATCH` | No gain in `lookup-cold` | Dropped |
| A nap of 1 ms before a node's reads, to gather them | Within the noise | Dropped |

On one machine, execution traces put the cold tail down to bursts of ingestion on the same two cores, and to background work in blocking system calls. That is why we expected priorities to help, and we do not know why they did not. Bursts of 20,000 to 30,000 reads for dropping repeats were one cause, and [now yield](block-cache.md).

A lone cold lookup takes a node about 100 µs on these virtual machines: 22 to write, 19 to submit the read, 25 to scan, 9 to read the request and 10 in Go's scheduler. Half is system calls, which only larger batches share.

## What a slow disk still costs

When one node's disk fell to a tenth of the reads that it needed, nothing was refused, but the first two seconds had p99s of about 900 and 690 ms. We first suspected the estimate and the budget for hedges. But apps have no router: theirs waited at the slow node until it shed them, after 1.5 s, and only then went to another replica. A node now takes them there as soon as its disk has no free slot. On four noisy machines the worst second was then 47, 524 and 1,409 ms, the last on a host that is slow in every benchmark, against 770 without the change. **So the target of 40 ms is still missed.** The reads that began before the depth was cut cannot be taken back, and only a hedge of a node's own reads would save those.

With every disk at half, timely answers were 0.80, 0.82 and 1.48 of what the disks allowed, against 1.03 without the change and 0.65 on an earlier build. Cached lookups count too, which is how it can pass 1.

## What a wider margin costs in a fault

Since 884f8ce a router puts up with 10 ms more before it leaves a replica for a busy one. We feared that it would then be slow to leave one that is really at fault. Cells are the worst second's p99 in ms, with and without that commit in turn, on a busy machine. Nothing was refused.

| `--quick --apps 4000` | With | Without |
|---|---|---|
| `slow-disk`, 11,000 lookups a second on 2 cores | 15, 21 | 21, 29 |
| `failover`, 20,000 on 4: a node is killed | 30, 16, 28, 21, 21 | 15, 20, 40, 18, 18 |
| Frozen | 27, 16, 17, 16, 15 | 20, 15, 8, 16, 19 |
| 45 ms slow | 24, 18, 17, 15, 15 | 20, 10, 14, 17, 17 |
| A zone is lost | 72, 24, 17, 30, 22 | 20, 16, 18, 17, 17 |

**A lost zone costs about 6 ms more by the medians, and once missed 40.** The other faults cost 3 at most. We kept it for [its gain near the held rate](cold-at-full-size.md), though our own check of that was spoilt by the machine's load. At 17,000 cold lookups a second the p99 was 197 and 90 ms against 770 and 188, and at 22,000 it was 197 and 168 against 188 and 72.

In the simulation a lost zone's worst second had a median of 14 ms over 48 seeds, and 13 without. One seed misses 40 either way, with 46 and 40, in the first second. We think that the two nodes that are left are over their capacity until their room has shrunk, which takes 100 ms for each step. That is not mended.
