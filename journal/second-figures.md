# The figures of 9a84e7c

[The manual](../docs/performance.md) gives medians. This entry has every run behind them, and the runs that said nothing. Nothing was tuned between runs, and no answer was wrong.

All have `--quick --hashes 16777216 --contexts 250000`, since six full-size runs of each benchmark would have taken hours. Each build loaded its own folders once. Both were measured by the lab of 9a84e7c, so 1f2b03a's gateways had the new client. Buckets had 16.2 to 17.0 candidates.

## Lookups, in turn

A machine that ran nothing else, in the order old, new, old, new, old, new. The first three benchmarks below ran at once on cores of their own, and then the last two. CPU is in µs a lookup, and the rate is held a second per core.

| | Build | Rate | p50, p99 ms | Node | Front | Catalog and workers | Bytes |
|---|---|---|---|---|---|---|---|
| `lookup-cold`, 2 cores and 6 for the lab | 1f2b03a | 2,245 | 1.2, 31 | 239 | | 62 | 2,488 |
| | | 2,897 | 1.1, 22 | 201 | | 48 | 2,497 |
| | | 1,763 | 1.5, 28 | 308 | | 77 | 2,563 |
| | 9a84e7c | 6,298 | 1.2, 20 | 100 | | 32 | 2,245 |
| | | 7,054 | 1.2, 22 | 93 | | 29 | 2,265 |
| | | 8,664 | 1.0, 14 | 80 | | 18 | 2,281 |
| With `--cached 1`, 2 and 8 | 1f2b03a | 11,111 | 1.8, 33 | 61 | | 14 | 2,472 |
| | | 12,117 | 1.9, 36 | 60 | | 14 | 2,494 |
| | | 10,189 | 1.8, 36 | 66 | | 17 | 2,514 |
| | 9a84e7c | 14,409 | 2.1, 30 | 50 | | 15 | 2,231 |
| | | 14,409 | 1.2, 20 | 50 | | 13 | 2,255 |
| | | 16,739 | 1.5, 23 | 44 | | 12 | 2,283 |
| `lookup-apps`, 6 and 8 | 1f2b03a | 6,550 | 6.8, 28 | 31 | 73 | 9 | 7,481 |
| | | 9,514 | 9.2, 40 | 20 | 58 | 10 | 7,586 |
| | | 8,522 | 7.8, 40 | 23 | 61 | 8 | 7,682 |
| | 9a84e7c | 6,169 | 3.7, 39 | 43 | 85 | 15 | 7,427 |
| | | 7,143 | 4.2, 34 | 38 | 79 | 13 | 7,511 |
| | | 7,166 | 3.1, 32 | 39 | 77 | 10 | 7,588 |
| `lookup-browsers`, 6 and 6 | 1f2b03a | 977 | 3.6, 17 | 158 | 417 | 76 | 7,389 |
| | | 1,062 | 3.6, 30 | 145 | 392 | 73 | 7,470 |
| | | 1,158 | 4.0, 31 | 145 | 373 | 74 | 7,579 |
| | 9a84e7c | 3,668 | 2.4, 22 | 75 | 124 | 30 | 7,304 |
| | | 5,051 | 3.2, 41 | 54 | 102 | 18 | 7,396 |
| | | 3,668 | 2.6, 29 | 76 | 125 | 30 | 7,467 |
| `lookup`, 6 and 14 | 1f2b03a | 65,716 | 5.6, 27 | 12.8 | | 1.1 | 902 |
| | | 73,360 | 8.4, 38 | 11.0 | | 1.2 | 895 |
| | | 65,716 | 5.0, 23 | 13.0 | | 1.1 | 926 |
| | 9a84e7c | 123,377 | 5.0, 34 | 6.6 | | 0.8 | 839 |
| | | 134,543 | 4.9, 31 | 6.4 | | 0.5 | 847 |
| | | 101,015 | 2.8, 10 | 8.1 | | 0.8 | 864 |

Percentiles are the upper edges of a histogram's bins, so a held run can show 41.

| Disk reads a lookup in `lookup-cold` | With ingestion | Without |
|---|---|---|
| 1f2b03a | 2.97, 1.27, 6.65 | 0.77, 0.73, 0.86 |
| 9a84e7c | 0.80, 0.83, 0.79 | 0.74, 0.77, 0.80 |

Both cached 14% of about 3,000 MiB. The disk gave 74,000 to 95,000 reads a second.

- **Lookups themselves read as often as before.** The reads that went are ingestion's, which weigh more in a small index, so part of the factor of 3.1 may belong to this size and to 2 cores. By pairs it was 2.8, 2.4 and 4.9.
- **The disk's rate is not what bounds the cold rate.** The servers were 1.6 to 1.7 of 2 cores busy, and made about a seventh of the reads that the disk could. The third search passed a 2 s probe at 43,000 a second in all, and then failed at 25,400. An earlier single run on another machine held 9,821 a core, at an earlier commit.
- **Apps got dearer,** in fronts and nodes alike, while their median halved. Our guess is that fronts now forward smaller batches. We did not test it.
- **1f2b03a's `lookup` is probably too low.** In its first two searches the next rate failed because the lab sent lookups late, with 13.3 of its 14 cores busy. Its servers were 5.2 to 5.5 of 6 cores busy, so not much was left. [With its own client](final-figures.md), at full size, it held 91,700.
- The host took 0.1 to 0.5 cores during `lookup-browsers`, up to 0.14 during `lookup`, and under 0.07 elsewhere.

## Lone and relayed lookups, in turn

A second machine that ran nothing else. These two ran at once, beside one of the single runs below.

| `lookup-direct`, 6 cores and 4 for the lab | Node, µs | Client, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| 1f2b03a, cached; never held | 141, 145, 151 | 140, 135, 140 | 4.4, 4.5, 5.9 | 78, 57, 74 |
| 9a84e7c, cached | 107, 114, 105 | 77, 86, 81 | 0.7 in each | 8.7, 7.6, 6.4 |
| 9a84e7c, cold, two runs | 150, 104 | 83, 82 | 0.8, 1.6 | 23, 24 |

The figure subtracts what the nodes use without lookups, which was 0.5 to 0.8 cores. In the second cold run it was 2.5, so that run's 104 µs probably flatters. The cold runs made 1.16 and 0.88 reads a lookup. We ran neither 1f2b03a cold nor a bare server to compare with.

| `lookup-relayed --duration 10s`, 4 cores and 8 | Rate | Front, µs | Node, µs | Relay, µs | Added p99, ms |
|---|---|---|---|---|---|
| 1f2b03a | 1,542, 2,181, 1,297 | 291, 228, 328 | 124, 84, 152 | 449, 376, 454 | 1.8, 0.8, 1.5 |
| 9a84e7c | 1,542, 1,273, 1,189 | 255, 257, 267 | 124, 129, 149 | 368, 365, 362 | 4.1, 2.5, -0.9 |

The servers were only 2.3 to 2.9 of 4 cores busy, and 9a84e7c's p99 at these rates was 9 to 16 ms, so something other than their CPU may have ended the searches. We did not find out what.

## Single runs on that machine

9a84e7c only, on 10 cores with the lab. The cold ones were given their rate from `lookup-cold`'s median, and did not search.

| | Result |
|---|---|
| `slow-disk`, 7,054 a second | 14 ms before. One disk at a tenth: 983 ms, none refused. All at half: 61% of what the disks allow, and 36,515 refused. |
| `failover`, 4 cores, 14,000 a second | Worst second, ms: node killed 18, frozen 9, slow 12, front killed 19, zone lost 9, leaders killed 10. None unanswered besides those on the front's connections. |
| `replay`, 20,000 advertisements, 7,054 a second | 30.7 s. The worst window's p99 was 47 ms, and none was refused. |
| `hot-key --duration 5s`, 4 cores | 43,417 of 47,346 a second, or 0.92 |
| `overload --duration 8s`, apps, 2 cores | Held 8,724. At twice that 1.50, with 20% of the rest refused within 100 ms. At three times 1.02, and 40%. |
| The same, gateways | Held 170,447. At three times that 1.52, and 94%. The lab sent 48,631 of 4.1 million late, so the run does not count. |

## Single runs on a busy machine

9a84e7c only, two at a time on 5 and 7 cores, beside builds and tests that shared the disk. Until `replay`, the load average was 30 to 65 on 32 cores. The cold events had 2 server cores and ran at 8,195 a second, half of what one search held for 3 s.

| | Result |
|---|---|
| `pause` | None of 213,060 refused. Recovery took 1, 2 and 1 s. The lab sent 287 lookups late. |
| `slow-disk` | One disk at a tenth: p99 of 1,049 and 770 ms in the first two seconds, then 42 to 123, and none refused. All at half: 76% of what the disks allow, and 33,333 refused. Nodes had 8 or 9 threads throughout. |
| `failover`, 4 cores, 18,295 a second | Worst second, ms: node killed 43, frozen 24, slow 36, front killed 43, zone lost 1,442 and then 819, leaders killed 48. 5,000 were lost with the front, and no other. |
| `fresh` | p99 0.55 s, median 0.22 s, rate held |
| `no-catalog` | 0.73% during additions, 21.6% during a change of address, 22.3% during a removal |
| `far-chain` | 1.225 for 1,000 advertisements. The rate was not held: the worst window's p99 was 84 ms. |
| `replay --ads 100000` | The half-way kill came after about 180 s, and we stopped the run 40 s later. |
| `remove --duration 60s` | 0.53 s for 16,777,216 entries, rate held, 41% of the space back after 60 s |
| `stream`, 3 cores, 20 s | 0.60 cores: catalog 0.31, workers 0.25, nodes 0.04 |
| `size` | 30.8 bytes. The nodes had not settled within the 12 s that `--quick` waits. |
| `overload`, apps, 2 cores | Held 10,135. At twice that 1.38, with none of the rest refused within 100 ms. At three times 0.50, and 66%. |
| `overload`, browsers, 2 cores | Held 10,102. At twice 0.31, and 11%. At three times 0.03, and none. |
| `overload`, gateways, 1 core | Held 7,711, and 2.8 at three times that. |
| `hot-key` | Stopped before it had a result |

A share over 1 means that latency, and not capacity, ended the search, so it flatters. The manual prefers the quiet machine's runs, but gives both of `failover`: they differ in rate and in machine, and we do not know which made the lost zone cost 1.4 s. The whole test suite ran beside the last minute of `remove`.

`neighbours --quick --duration 10s` ran on four noisy 8-core machines, cold on 2 cores, at 3,000 lookups a second. Of 39,000 it refused 0.5, 4.5 and 5.7% with a shared address, and 0.6, 1.5 and 11% with `--apart`. Medians were 55 to 176 ms. In one run of 5 s at half that rate, 1f2b03a refused 7,627 of about 19,000, with a median of 3.4 s.
