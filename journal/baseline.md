# The baseline, the peer, and what measuring them taught

`baseline` is commit 5dacc4b01827bbda3ae5c9ba936d09e8310687a5: format `ipni`, Pebble for entries, net/http.
[docs/performance.md](../docs/performance.md) has the method, the peer's version and today's figures.

## Figures

All on 6 server cores, with 2 million hashes (4 million entries) unless a row says otherwise.
The baseline ran on a machine that had only another of our benchmarks on its other 16 cores, and the peer on a busy one of the same kind.
Its `hushdex-lab` had one line changed, so that settling is judged by writes (see below).

| | Baseline | Peer |
|---|---|---|
| `lookup-ipni`, per core | **0**: no rate was held | 1,502 |
| The same with `--idle --quick` | 1,834 (462 µs of CPU a lookup) | not searched for |
| `ingest`, CPU seconds per million | 35.5 and 56.0 (32.1 and 29.0 until acknowledged) | 25.2 |
| Hashes a second while loading | 173,000 and 196,000 | 184,000 |
| Bytes written per new entry, all copies | 2,108 and 4,074 | 769 |
| `size`, bytes per entry | 113.7 and 117.4 | 238; 148 at 10 million hashes; 133 at 50 million |
| `replay` | 14.8 s for 20,000 advertisements (1,353 a second), workers killed, `--idle`, 1,000 lookups a second | 134 s for 5,000 (37 a second) at 10 million hashes, nothing killed, during the stream, 1,500 lookups a second |

The two `replay` figures are not like for like, and the peer's was taken with a load average over 100.

The baseline held nothing because it could not ingest the stream: at 100 lookups a second p99 was 29 ms, but the servers used
5.4 cores and acknowledged 84% of the hashes. At 10 million hashes it was worse: loading 21 million entries took 7 minutes, and at
800 lookups a second it acknowledged 68%. That is why the baseline has no figure at full size. Its two `ingest` runs differ in
the compaction after the last acknowledgement, which went on for over a minute in one.

For comparison, `ipni` on our own store (d106c85) at 50 million hashes held 7,522 lookups per core and ingested for 9.8 CPU seconds per million.

## Against 745f9ff, in turn

`bench NAME --quick --hashes 2000000`, each commit with its own unchanged lab and default format, on a quiet machine. The second and third rounds ran side by side.

| | Baseline | 745f9ff | Medians |
|---|---|---|---|
| `lookup --idle`, per core | 3,318, 2,580, 2,799 | 45,850 three times (the same step of the search) | 16× |
| `lookup`, per core | none held: one run, stopped after 150 s at 1,251 a second | 40,938, 38,555, 45,850 | |
| `ingest`, CPU seconds per million | 40.8, 44.2, 46.8 | 5.90, 5.07, 5.56 | 7.9× |
| Hashes a second | 152,000, 139,000, 129,000 | 948,000, 870,000, 843,000 | 6.3× |
| Bytes written per hash | 2,250, 2,271, 2,239 | 404, 322, 376 | 6.0× |
| `size`, bytes per entry | 115.6, 115.2, 120.1 | 28.8 three times | 4.0× |

The baseline's lab never found it settled, so its `ingest` may leave out some compaction. Earlier, at a million hashes, 6394705 took 6.2, 6.7 and 6.3 CPU seconds a million against 42.2 and 39.0.

## The peer and afb2bed, in turn

50 million hashes, servers on cores 16 to 21 and the generator on 22 to 31, in the order of the rows and then of the columns. Other work had cores 0 to 15.
Each index was restarted for each run, with its files read into the page cache first. Cells are lookups held a second per core, and the mean load average.

| | `lookup` | Peer | `lookup-ipni` (tmpfs) | `lookup-exact` |
|---|---|---|---|---|
| First | 45,827 (39) | 858 (31) | 9,739 (36) | 171,141 (38) |
| Second | 58,086 (34) | 1,000 (23) | 8,371 (20) | 195,376 (16) |
| Third | 72,863 (16) | 971 (46) | 12,338 (30) | 195,570 (144) |

The peer's searches used a lab in which `trial.held` is `return t.Held(1)`, so that late acknowledgements lose no run and cannot send the search downwards.
In the runs that count it acknowledged 68%, 100% and 76% in time. By the full rule, the best 30 s steps of those searches were none, 1,000 and 917.

I expected the peer to beat its earlier 1,638 on a machine that was less busy, and it did not. It held 1,400 to 1,540 in probes of 5 s, and lost longer runs well below that.
Its store had taken more of the stream since, and its block cache began empty; we did not find out whether either is the cause. So the page gives the ratios against 1,638 too.

### Cold, ingest and repeats

Each cell ends with the mean load average. The first two cold runs of ours are of 73fcdb4, whose workers ran at nice 10, and all else is of 745f9ff.

| | Hushdex | Peer |
|---|---|---|
| `lookup-cold`: reads a lookup, held per core | 0.65, 10,268 (193); 0.73, 10,319 (197); 0.57, 9,400 (161) | 0.96, 488 (169); 0.95, 426 (245); 0.92, 917 (84) |
| The run that counts reads: the lost window's share in time | 98.1%, 96.5%, 91.5% | held, held, 96.5% |
| `ingest` of 10 million, on 8 cores that other work filled | 4.13 (174), 3.94 (185) | 26.9 (275), 26.6 (275) |
| The same, on cores 16 to 31 | 4.58 (63) | 30.7 (72) |
| `repeats` of 10 million, percent | 0.001 (41), 0.002 (80), 1.81 (68) | 30.7 (143), 30.7 (141) |

Sharing its cores did not raise the peer's CPU: it loaded at 79,000 hashes a second instead of 140,000, and took less. One more `repeats` of ours did not start, because its port was taken.
A lone `ingest` of 10 million at 1a9096a took 4.47 (71). We did not look into the peak of 1.81%.

I reused the folders of `ingest` for the peer's `repeats` and for our first. But `repeats` makes a world of its own, so those indexes held 20 million hashes and were sent half of them again.
That understates their growth in percent, the peer's 1.6 GiB most of all. Our other two began empty, and did not alternate with the peer.

## The first full-size figures

One run each of 6e54469, on the quiet machine, for the record of what later work changed.

| `lookup` | `lookup-exact` | `replay` | `fresh` | `failover` | `hot-key` | `overload` | `catch-up` (36213b2, shared) |
|---|---|---|---|---|---|---|---|
| 75,080 | 300,320 | 53.1 s | 0.86 s | 88 ms | 1.26 | 1.25 | 19 MiB a second, unfinished |

`lookup-exact` has not run on a quiet machine since, so its 195,000 on the shared one is not comparable. `fresh` later rose to 1.008, 1.53 and 1.70 s (afb2bed), and the slowest of those runs refused 29,648 lookups in 3 s, for no known reason.

## What went wrong in the measuring

| Guess | What happened | Now |
|---|---|---|
| Short probes find the held rate, and a long run confirms it | The peer held 6,364 a second for 5 s and then failed five 30 s runs, down to 4,126. An advertisement of a million hashes is a 12 s burst that a probe often misses. Stepping down in growing steps could leave a quarter of the rate uncounted. | Runs of full length bisect too, and a lost run ends at once, which pays for them. |
| A settled index uses under a fifth of a core | An idle cluster used a quarter on a busy machine, so each benchmark waited out its limit. | Settled means no writes and no change of size. |
| A goroutine for each lookup in flight is cheap enough | With no work in them, 2 million a second took about 4 cores. | A lookup is started and calls back. 1.8 million real, checked lookups a second take 8.7 cores. |
| `GOGC=800` is free for the generator | It also multiplied a backlog, to 5 GB. | A fixed 256 MiB ballast. |
| The blkio control group counts reads | It stays at 0 on this kernel. | The smaller of the disk's requests and the processes' pages. |
| A folder can be reused after any run | After an interrupted run the checker reported 26 missing or premature answers: the index went on to apply advertisements that the next run had not released. The same benchmark on a cleanly loaded folder had none. | Such a folder is marked and refused. |

## What is still weak

The held rate is a threshold on the worst window, so one stall of 100 ms loses a run. The search also assumes that a lower rate is easier
to hold, which is false when ingestion is what fails. The peer gave 1,638 and then 51 per core on the same data, seven minutes apart. We first
blamed the busy machine, but p99 was under 12 ms in every run of the second search: its probes met large advertisements that the peer
acknowledged late, whatever the lookups. So its later searches ignore acknowledgements.

At half the held rate, with `--quick` on 1139ea7 and the baseline on the other cores, `fresh`, `remove` and `failover` each had 16,000 to 44,000 refusals,
while `crowded`, which aims no lookups at what was just announced, had none. That pointed at lookups in doubt. On 6e54469, at full size, all three had none.
