# The figures of c754e27

**Superseded** by [second-figures](second-figures.md), which measures the rebuilt read path on a smaller index.

Every run behind docs/performance.md, with 2^26 hashes in a million contexts, TLS and 6 server cores unless it says otherwise. No answer was wrong. The machine was a fresh one of family 25, and [the last figures](read-path-figures.md) were of family 26, so only the ratios compare. Its host took under 0.03 cores until `overload`, where it took 1.6 to 2.5.

We had 45 minutes, so two benchmarks ran at a time on separate cores, and only the headlines ran three times. The lab's [own faults](lab-at-full-size.md) were mended first.

## The headlines, in the order of running

CPU is in µs a lookup. The two series ran side by side. 92966d8 had its folders in memory, for lack of disk.

| | Build | Held per core | Worst p99, ms | Node | Front | Catalog | Workers | Bytes | Next rate lost, in all |
|---|---|---|---|---|---|---|---|---|---|
| `lookup` | 92966d8 | 13,549 | 14 | 55.9 | | 4.4 | 1.4 | 6,842 | 84,821 |
| | c754e27 | 91,719 | 11 | 8.4 | | 0.38 | 0.22 | 834 | 582,400 |
| | 92966d8 | 15,175 | 29 | 51.7 | | 4.0 | 1.2 | 6,816 | 95,000 |
| | c754e27 | 86,667 | 9 | 8.6 | | 0.37 | 0.25 | 838 | 550,316 |
| | 92966d8 | 16,995 | 18 | 48.8 | | 2.8 | 0.9 | 6,804 | 106,400 |
| | c754e27 | 91,719 | 18 | 8.5 | | 0.39 | 0.19 | 841 | 582,400 |
| Alone, at the end | c754e27 | 86,667 | 8 | 9.2 | | 0.30 | 0.16 | 916 | 550,316 |
| `lookup-apps` | 92966d8 | 2,677 | 39 | 292 | | 23 | 5.6 | 7,453 | 17,000 |
| | c754e27 | 8,906 | 37 | 22 | 63 | 4.8 | 2.5 | 7,479 | 55,756 |
| | 92966d8 | 1,953 | 34 | 341 | | 29 | 8.8 | 7,497 | 12,100 |
| | c754e27 | 8,906 | 36 | 23 | 66 | 5.1 | 2.8 | 7,493 | 56,551 |
| | 92966d8 | 2,283 | 31 | 343 | | 16 | 4.5 | 7,530 | 14,291 |
| | c754e27 | 7,952 | 30 | 25 | 69 | 6.0 | 2.8 | 7,517 | 50,492 |

Buckets had 16.0 to 16.3 candidates, and 18.2 in the run alone, whose folder had been through the events. `lookup-apps` alone ran out of time, having held 53,436 and lost 58,177.

In the three searches side by side, `lookup` lost its next rate only in the last second or two of 20. That may be when the lab's room for garbage ran out, so the index may hold more. Lost runs do not report collections, and we did not check.

## Single runs

The mix held 205,579 a second (node 25.6 µs), so events ran at 102,790.

| | Result | Lookups beside it |
|---|---|---|
| `lookup-relayed` | 2,513 per core, 17.5 kB. Front 232 µs, node 66, catalog 16, workers 7.6, relay 360. | |
| `lookup-cold` | 0.88 reads, or 0.64 without the stream. 6,822 per core, node 119 µs, 25.0% cached. | |
| `stream` | 0.38 cores: catalog 0.21, workers 0.11, nodes 0.06 | |
| `hot-key`, 10 s | 226,016 against 161,731 | |
| `replay` | 75.1 s, first acknowledgement at 56.5 | 233, 43 and 52 ms in seconds 58, 66 and 67. None refused. |
| `fresh` | 0.41 s | 37,234 refused in seconds 58 to 60 |
| `far-chain` | 1.129 | 31,444 refused in seconds 58 and 59 |
| `remove`, watched for 60 s | 0.29 s, 17% back | 29,718 refused in seconds 58 and 59 |
| `failover`, of 180,183 held | Node killed 18 ms, frozen 19, slow 25, front killed 102, leaders killed 21 | Only second 80 was over 40. None refused. |
| `no-catalog` | Additions 0.375%, removal 24.4%, change of address 24.3% | |
| `neighbours` | 77,497 refused, 75,069 of them in seconds 3 and 4. A node at 798 MiB. | Nodes used 5.3 cores |
| `overload`, apps, 10 s | 0.705 of 58,626, with 1.1% of the rest late | |
| `overload`, gateways, 10 s | 0.232 of 520,000. Of 15.6 million, 9.3 were sent late and 2.3 never. | The lab used 17.7 of 26 cores |
| `overload --cores 2` | Ran out of time before its report. Gateways held only 22,400 in all, and apps 12,338. | |

**Second 58.** Four different events, on two folders, went bad in the same second, and each counted one collection in the lab. At one rate its room for garbage fills at the same time, so we take that for the cause. Putting collections off made them rare, and it seems worse: on 899cafe, at half this rate, they refused nothing. A pause in all readers at once should perhaps not cost 30,000 refusals either. Neither was looked into. The lab needs a world that the collector need not mark. `failover` also had one collection, and its bad second also follows the front's restart, so we cannot say which it was.

## Loading, five at once

| Build, nodes, server cores | Seconds | CPU seconds a million | Bytes an entry |
|---|---|---|---|
| c754e27, 3, 6 | 257 | 10.4 | 30.72 |
| c754e27, 3, 4 | 370 | 10.0 | 30.70 |
| c754e27, 12, 4 | 376 | 10.9 | 33.58 |
| 92966d8, 3, 4, in memory | 309 | 9.0 | 30.74 |
| 92966d8, 12, 4, in memory | 339 | 9.8 | 33.50 |

## The peer

Its modules could not be had on the fresh machine, so this ran on the shared one (load average 9 to 79), with 2^24 hashes in 40,000 contexts, no TLS, and 8 cores for the lab. storetheindex was built without its relayx store and its load commands.

| In turn | Peer | c754e27 |
|---|---|---|
| `lookup-ipni`, per core | 1,000, 1,415, 1,211 | 5,134, 4,851, 5,134 |
| µs a lookup | 803, 574, 685 | 162, 170, 163 |
| `ingest`, CPU seconds a million | 44.1, 40.3, 35.3 | 5.62, 5.71, 4.58, and 14.2 in format `ipni` |
| Bytes an entry | 139.7, 139.6, 140.8 | 28.9, 28.9, 29.0, and 104.0 in format `ipni` |

In a trial the checker found an entry missing from the peer after each restart. That was our doing: dhstore shuts down cleanly only on SIGINT.

`repeats` at that size, on 3 cores shared with the lab, gave 0.0017% twice. A full-size one was stopped after 18 minutes, when the disk was nearly full.

## Quick runs

All 18 with a target ran with `--quick` and no other flag but a folder, shortly before the lab put off its collections, four at a time on 8 cores each. They took 28 to 104 s, and none gave a wrong answer. On 899cafe with a single core for everything, seven failed, at least six because they held no rate: the stream alone took half of that core.
