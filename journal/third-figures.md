# The figures of def3fb5

[The manual](../docs/performance.md) gives medians. This entry has every run, and those that said nothing. No answer of ours was wrong.

We meant to take all from 0f993cb. [Nice 10](cold-at-full-size.md) was removed while those runs were under way, which left 27 minutes for def3fb5. Its events ran later, at a quarter of the size.
Each commit had a fresh machine of family 25. Rates are held a second per core, and CPU is in µs a lookup. Searches began with `--near`, at a guess and then by the runs so far. Buckets had 15.6 to 17.4 candidates.

## def3fb5 and 1f2b03a, in turn

`lookup-cold` had 8 cores. Beside it ran, in order, apps and browsers, relayed, `lookup`, and `lookup-direct`. Runs lasted 10 s, but def3fb5's cold ones 20.

| | Build | Rate | p50, p99 ms | Node | Front | Catalog and workers | Bytes |
|---|---|---|---|---|---|---|---|
| `lookup-cold`, standard size | def3fb5 | 10,866 | 1.7, 22 | 72 | | 12 | 2,234 |
| | | 8,541 | 1.5, 23 | 92 | | 13 | 2,247 |
| | | 8,664 | 2.0, 29 | 90 | | 16 | 2,254 |
| | 1f2b03a | 1,824 | 1.3, 16 | 277 | | 77 | 2,488 |
| | | 2,132 | 1.2, 35 | 262 | | 62 | 2,471 |
| | | 2,093 | 1.1, 20 | 255 | | 36 | 2,481 |
| `lookup --quick`, 2^24 in 250,000 | def3fb5 | 136,267 | 4.0, 22 | 6.2 | | 0.6 | 830 |
| | | 136,267 | 3.5, 27 | 6.4 | | 0.5 | 834 |
| | | 136,267 | 3.7, 25 | 6.3 | | 0.6 | 836 |
| | 1f2b03a | 75,930 | 6.4, 26 | 11.6 | | 1.0 | 882 |
| | | 85,042 | 7.0, 26 | 10.1 | | 1.0 | 880 |
| | | 90,145 | 9.0, 34 | 9.4 | | 1.2 | 873 |
| `lookup-apps`, 2^24 in a million | def3fb5 | 7,598 | 6.8, 35 | 19 | 66 | 10 | 7,369 |
| | | 8,041 | 6.8, 32 | 20 | 70 | 8 | 7,492 |
| | | 5,705 | 6.7, 35 | 32 | 75 | 13 | 7,633 |
| | 1f2b03a | 8,189 | 8.7, 33 | 25 | 65 | 11 | 7,439 |
| | | 7,008 | 7.7, 32 | 28 | 67 | 16 | 7,536 |
| | | 9,265 | 7.4, 35 | 21 | 57 | 7 | 7,639 |
| `lookup-browsers`, the same | def3fb5 | 8,223 | 6.5, 27 | 18 | 65 | 8 | 7,291 |
| | | 6,463 | 6.4, 34 | 23 | 76 | 7 | 7,385 |
| | | 7,343 | 6.5, 25 | 24 | 65 | 11 | 7,490 |
| | 1f2b03a | 1,190 | 4.1, 27 | 130 | 380 | 54 | 7,232 |
| | | 1,260 | 4.0, 30 | 148 | 353 | 63 | 7,302 |
| | | 1,297 | 4.4, 24 | 118 | 336 | 61 | 7,418 |
| `lookup-relayed --cores 4`, both at once | def3fb5 | 2,448 | 5.5, 29 | 80 | 202 | 51 | 17,395 |
| | 1f2b03a | 1,642 | 5.6, 34 | 123 | 279 | 95 | 17,445 |

- Cold reads a lookup were 0.70, 0.74 and 0.74, against 0.77, 3.09 and 1.53. Without ingestion they were 0.69 to 0.74, against 0.75 to 0.78.
- A quick search never climbs. def3fb5's `lookup` failed 12% higher both times that it tried. Two of 1f2b03a's held their first rate, so **its figure may be too low**: see 101,604 below.
- The apps' servers were only 3.9 to 4.6 of 6 cores busy, so the tail ended those searches.
- `stream` took 0.34 cores for 40 s. `size` was 30.7 bytes in both builds. With 2^24 hashes in a million contexts on 12 nodes it was 45.

| `lookup-direct`, 2^22 in 250,000 | Node | Client | p99, ms |
|---|---|---|---|
| def3fb5 | 96, 98, 109 | 95, 90, 97 | 8, 27, 42 |
| 1f2b03a | 134, 132, 126 | 157, 162, 158 | 74, 33, 16 |

A copy of 30 GB shared the disk with def3fb5's third run. Its cold part answered 34% in time and refused 14,873, and gives no figure.

## def3fb5's events

One run each, up to five at a time on cores of their own, on a fresh machine of family 25. Each had a folder of its own, loaded by `size --hashes 16777216 --contexts 250000`. The ten loads ran at once, took 281 s, and gave 30.7 to 31.0 bytes an entry, or 33.5 on 12 nodes.

**The held rate was given, not searched for:** `--rate 17320`, from `lookup-cold` at the standard size, and 28,000 for `failover`, as in the rehearsal. Events run at half of it. Nodes cached 14%, and no answer was wrong.

| | Result | Lookups beside it; p99 is of the worst window |
|---|---|---|
| `remove --duration 300s` | 0.337 s for 16,777,216 entries, and 90% back after 177 s | Held, with p99 28 ms and one second at 55. No hash of the stream was overdue. |
| `slow-disk` | Worst second 24.1 ms as usual, and 36.9 with one disk at a tenth | None refused until all disks were at half. Then 74,253 were, and timely answers were 75% of the 63% that the disks allowed. Nodes grew from 507 to 557 MiB, on 9 threads. |
| `neighbours` | 71.7 ms, with none unanswered | Not held: p50 11 ms, 44 of 62 seconds slow, both cores full. The deep bucket had p99 303 ms. Nodes peaked at 680 MiB. |
| `failover` | Worst second, ms: node killed 28.7, frozen 15.9, slow 12.0, front killed 23.0, zone lost 13.6, leaders killed 24.1 | Held. None unanswered, but for 5,000 on the dead front's connections. |
| `pause` | None refused | Back within 1 s, all five times |
| `replay` | 146 s for 100,000. The first was acknowledged after 61 s, and the workers were killed at 102. | Not held: p99 61 ms, 25 of 148 seconds slow |
| `no-catalog` | Percent not in time: additions 0.723, removal 22.7, change of address 22.6 | |
| `hot-key --cores 4 --duration 10s --near 60000` | 1.55: 118,639 a second against 76,338 | p99 30 ms |
| `fresh` | p99 1.02 s and p50 0.17, of 300 | Not held: p99 49 ms, with seconds at 92 and 57 |
| `far-chain --ads 2000` | 1.13, in 45.3 s | Held, with p99 10 ms |

`remove` kept its rate without nice 10. But it also removed a quarter as much, at 8,660 lookups a second in place of 14,816, so **this does not show that nice caused the stall below.** `fresh` had been 0.55 s on 9a84e7c, and we did not look for the cause.

## The peer

On a busy machine of family 26, at a load average of 11 to 53, with `--quick --hashes 8388608 --contexts 40000`. storetheindex was built without its relayx store and load commands.

| In turn | Peer | def3fb5 |
|---|---|---|
| `lookup-ipni` | 1,299, 1,334, 884 | 6,497, 6,671, 5,704 |
| µs a lookup | 581, 646, 824 | 105, 117, 119 |
| `ingest`, CPU seconds a million | 48.7 (left out: tests shared its cores), 43.9, 50.2 | 6.38, 6.04, 7.31, and 13.9 in format `ipni` |
| Bytes an entry | 154 in each | 29.2, 29.1, 29.1, and 106 in format `ipni` |

## 0f993cb, with nice 10

`lookup-cold` at the standard size, alone on the machine, in turn. The lab gave 1f2b03a nice 10 too.

| | Rate | p99, ms | Node | Reads a lookup |
|---|---|---|---|---|
| 0f993cb | 14,000, 19,187, 14,816 | 22, 33, 37 | 60, 47, 59 | 0.72, 0.70, 0.76 |
| 1f2b03a | 2,362, 2,363, 3,136 | 25, 37, 27 | 244, 265, 207 | 1.14, 3.19, 1.16 |
| 0f993cb without nice | 11,410 | 23 | 74 | 0.72 |

So nice 10 gave about 1.3 times, by one run. The rest of the way down to 8,664 may be the other benchmarks, the machine, or fetching with net/http. We did not separate them.

| Beside other runs | Result |
|---|---|
| `remove`, standard size, 14,816 a second | 0.79 s, and 55% back after 300 s. Not held: 12 seconds were over 40 ms, at least five of them at 1.6 to 1.7 s. **17.9 million of the stream's hashes were overdue at the end.** We did not find out why, nor whether it happens without nice. |
| `overload`, browsers, 2^23 | From 14,000 a second, which held at the first try: 1.06 and 0.64, with 24% and 90% of the rest refused promptly |
| `lookup`, standard size | Lost 126,700, 113,100 and 95,400, and had held 89,500 when time ran out |
| 1f2b03a, `lookup`, standard size | 44,519, 101,604, 92,955. The first followed a cold run. |
| 1f2b03a, `lookup-cold --cached 1` | 14,023 |
| `slow-disk`, `replay` | Stopped unfinished after 188 and 238 s, their start included |

| The first version, 2 million hashes, 2 cores, each with its own lab | 5dacc4b | 0f993cb |
|---|---|---|
| `lookup --quick --idle`, 4 clients, no TLS | 2,567 | 78,537 |
| `ingest`, CPU seconds a million | 40.5 | 5.2 |
| Bytes an entry | 118 | 29.1 |

## 5b7f0b1, with nice 10: the rehearsal

| | Result |
|---|---|
| `lookup-cold`, standard size | 15,680 alone, and 14,000 beside two loads. 1f2b03a held 2,504. |
| `lookup`, standard size | 130,667 |
| `failover`, standard size, 14,000 a second | Worst second, ms: node killed 17, frozen 23, slow 7, front killed 20, zone lost 16, leaders killed 18 |
| 2^24 in a million | Apps 10,161; browsers behind nginx 2,139; relayed 3,426; `lookup-direct` 179 µs, and 252 cold |
| 5dacc4b, `lookup --idle`, 6 cores | 2,866 |

## What went wrong in the measuring

- **A copy of a cluster's folder keeps its ports.** We copied one to run events side by side, and most of 0f993cb's runs failed to start, `--cached 1`, `--cached 1/30` and `--even` among them. Give each copy a network namespace.
- **1f2b03a is not cached after a cold run,** since that empties the page cache and the lab does not refill it. In the rehearsal it held 2,578 with `--cached 1`, and 41,736 in `lookup`. Later runs read its files first.
- **Six loads at once took 420 s,** where two took 240. With slower searches, that used up the time meant for def3fb5's events, nginx and `hot-key`.
