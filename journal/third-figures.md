# The figures of def3fb5

[The manual](../docs/performance.md) gives medians. This entry has every run, and those that said nothing. No answer of ours was wrong.

We meant to take all from 0f993cb. [Nice 10](cold-at-full-size.md) was removed while those runs were under way, which left 27 minutes for def3fb5. **No event ran on it.**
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
