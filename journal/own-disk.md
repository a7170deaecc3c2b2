# A node's own disk is a target

## The problem

When one node's disk fell to a tenth, gateways left it within milliseconds, and the apps that were connected to it could not. [A first mend](the-tail.md) forwarded an app's lookup once the disk had no free slot. But there are 256 slots until the depth has been cut, and a read that has begun cannot be taken back. The worst second stayed near 1 s.

## Options

| Option | Verdict |
|---|---|
| Forward when no slot is free | Built first, and removed. It saves no lookup that has a slot. |
| Cut the depth sooner | Not built. The first reads are still lost, and every hiccup would cut it. |
| A timer on each read, which then forwards | Not built. It is a second kind of hedge, with a budget of its own. |
| **The disk is one more target of the node's router** | 5cfa532. It is left, hedged and returned to by the rules that exist. |

Only a lookup that misses the cache goes to the router, and only if its reader has no router itself. The disk's delays are kept out of the usual delay, or one that slowed by degrees would never look late. A lookup that has left comes back if the other replicas fail.

## What it gains

`slow-disk --quick --apps 4000 --rate 22000`, so 11,000 lookups a second on 2 cores of a busy machine, in turn. Nothing was refused with one slow disk, and no answer was wrong.

| Servers | Worst second's p99 before the fault, ms | One disk at a tenth | All at half: timely share of what they allow |
|---|---|---|---|
| 5cfa532's parent | 24, 28 | 590, 754 | 0.76, 0.69 |
| 5cfa532 | 31, 22 | 76, 37 | 0.80, 0.79 |
| 0f993cb, at a load average under 50 | 14, 8 | 15, 21 | 0.85, 0.80 |
| 0f993cb, at 75 to 110 and with 10,000 apps | 45, 90 | 66, 63 | 0.92, 0.79 |

**So 40 ms was met in three of the four runs in which the machine met it without a fault.** The 76 came eight seconds into the fault, and we did not trace it. In the third row most seconds of the fault had a p99 of 12 to 15 ms, which is a hedge's wait: lookups keep returning to the slow disk, since nothing else probes it.

## What is left

- With all disks at half, the share is about the target's 0.8, and on either side of it.
- **Threads do not stay flat.** The node with the most went from 8 to 39. Reads that the kernel will not take without waiting go to a pool of 32 threads, and that is the bound. The largest node grew by 90 to 120 MiB.
