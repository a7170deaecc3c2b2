# Figures from the manual

The manual had grown to 38,900 words, and was cut by a third. Most of what went was said twice, or by `--help`. These measurements went too, because they came from single runs, older commits or busy machines, or because no reader would act on them. They stand here as they were published.

## The gateway

On one core of a busy AMD EPYC, over 256 connections that each wait for their answer. Half of the lookups find two providers,
and half nothing. Over half of the gateway's time is the kernel's. Runs vary twofold. All but the first row are single runs of 1f2b03a.

| Index | Lookups a second | Memory |
|---|---|---|
| 40 contexts | 36,000 (31,100 to 40,200), where 92966d8's gateway answered 33,000 in turn, and 1f2b03a's 30,000 | 13 MiB |
| A million contexts | 23,000 | 255 MiB |
| 10 million contexts | 20,600 | 2.1 GiB |
| The same, with `--records-mib 256` | 17,300 | 540 MiB |
| All ask for one hash that is in 5,000 contexts of 10 providers | 5,200 | 285 MiB |

Lookups of such a crowded hash that wait together open it once. One alone takes 1 ms.

```sh
go test ./test -run XXX -bench Gateway -benchtime 100000x -count 3
go test ./test -run XXX -bench ManyContexts -benchtime 5s -contexts 10000000   # one node, and a stand-in for the catalog
```

32 readers of a 35 MB answer took about 100 MiB.

## Ingestion

- From 20 ms away, with everything on 4 cores of an AMD EPYC, 16 advertisements of half a million new hashes came in at 1.1 million hashes a second, as from next door: `go test ./test -run - -bench FarProvider -benchtime 1x`.
- A worker peaked at 143 MiB with one chain of a million advertisements, and at 349 MiB with 210 chains that all had a backlog.
- The default quota of 10 trillion hashes is 19 years at 10 billion a week.
- One hash in 26,000 contexts, the most seen in public, meets the limit on a bucket once in 50,000.
- A repeated lookup of a crowded bucket took 0.1 to 2 ms.
- While there are lookups, a lone advertisement of a million hashes is spread over about 3 s.

## The catalog and fronts

- At 40 billion hashes a week, a year adds 17 million advertisements to the table, and each week adds 4 hours to a rebuild at 2.7 million hashes a second.
- After the leader died, acknowledgements went on in 1 to 1.5 s, or up to 3 s if a member that had just started won. A leader that nodes could not reach was replaced within about 2 s.
- Huge pages saved about 8% of a front's CPU.

## Privacy

A second hash takes about 150 ns. With 64 candidates an operator would name 39% of single lookups. One that could place a reader's lookup among 1,000 others did no better than a blind guess. The benchmark had 15.7 candidates, and took about 20 minutes on two cores.

## Faults at 999 simulated nodes

`go test ./internal/sim -run WhatFaultsCost -nodes 999 -v -parallel 1` takes about 4 minutes and 3 GB. One provider advertises twice a second for a simulated minute. Messages take up to 2 ms, a node's writes up to 3 ms, and a member's jobs up to 0.3 ms. Handling a message takes no time. The index has 24 keys, so a round changes far more of it than of a real one.

| Fault | Lookups that ask the leader | Median acknowledgement | Worst |
|---|---|---|---|
| None | 0.28% | 0.46 s | 1.4 s |
| A node is 45 ms away | 0.33% | 0.68 s | 1.3 s |
| A node's disk takes up to 400 ms | 0.29% | 0.61 s | 1.6 s |
| The leader is killed every 4 s | 0.40% | 1.1 s | 4.8 s |
| A node is killed every 3 s | 0.28% | 1.8 s | 3.5 s |
| A node is killed every 2 s, so that some dead one always has a lease | 0.41% | 2.8 s | 4.5 s |
| The same on average, at random times | 0.30% | 1.4 s | 5.1 s |

## A node's CPU by the number of candidates

Medians of three runs at 8a4ae43, on one server core of a shared AMD EPYC, of `hushdex-lab bench lookup --quick --idle --clients 4 --apps 1000 --candidates N --app-share 0|1 --rate R`, and of `lookup-exact`. R was 15,000 for clients, 4,000 for apps and 1,000 at 256 candidates.

| Candidates | With a copy of the records | From an app |
|---|---|---|
| Exact | 30 µs | |
| 1 | 30 µs | 100 µs |
| 16 | 32 µs | 120 µs |
| 256 | 270 µs | 700 µs |

## On separate machines, before one hop

These are virtual machines (AMD EPYC, 4 GiB a core) in three zones. Nodes have one core, and fronts eight. The readers are 32 gateways and 10,000 apps over TLS, and a fifth of the lookups are the apps'. The index has a million contexts, and takes in 80,000 hashes a second throughout. [The lab](../docs/lab.md#on-many-machines) has the commands.

Each figure is one run, over all readers together. No answer was wrong. [The journal](real-readers-at-scale.md) has the other runs.

**The network limits every run.** A machine's traffic passes through one thread of a tunnel, which is about 80% busy on a front. A bare round trip takes 2 to 4 ms when idle, and up to 12 ms at p99 under load. Some machines are half as fast as others.

### Two billion hashes on 72 nodes

Commit 669b530, with 7 fronts; 8c395f0 loaded the data. For the hot key, the emptied node and the relay, the fronts and readers were dbe24ac, and the relay ran while their pace was being varied. Each node has 4.7 GiB of data, which is more than its memory. Loading took 29 minutes, of which the last 17 went to two chains with a quarter of the hashes each.

| Ten minutes at 250,000 lookups a second | | Target |
|---|---|---|
| Refused or failed | 0 of 150 million | |
| p50, p99 | 26 ms, 61 ms | p99 under 20: **missed** |
| Over 40 ms | 9%. **No 10-second window held,** and the worst had a p99 of 86 ms. | Every window holds: **missed** |
| Acknowledgements, p50 and p99 | 0.35 s, 3.8 s | |
| CPU and memory of the median machine, measured from outside | 64%, 77% | |

The fronts' hosts took 3 cores from them meanwhile. The highest rate held on those hosts was 112,000.

| Event, at 250,000 a second | Worst one-second p99 | Refused or failed | Recovery |
|---|---|---|---|
| A node loses power for 10 s | 50 ms, as without it | 0 | |
| A front is killed, and restarted 10 s later | 1.2 s, on its return | 1,424 on its connections, and 4,021 on its return | Ready 1 s after its start |
| Half of all lookups ask for one key | 78 ms | 0 | |
| An emptied node copies its shards, during that | 92 ms | 0 | Not timed |
| Every catalog member is down for 60 s* | 104 ms | 0 | A leader within 1 s |
| A zone's nodes and the leader are cut off for 30 s* | Over 1% refused in five seconds | 44,569, or 0.6% | Under 5 s |
| 100,000 advertisements are replayed, and the workers killed* | 188 ms | 1,322 in the first 165 s | 335 s in all, at a round trip each |

\* With one node dead already. The lost zone therefore left one group with one node.

Removing 50 million entries was acknowledged in 0.2 s, and within three minutes a node had given back about 40 of its 60 MB of them. 4,000 apps' lookups a second through a relay had a p50 of 42 ms, where the others had 23 to 39, and none was refused.

### 12, 72 and 249 nodes

Commit 0cdd60a, with 67 million hashes, in steps of 10 s, and with requests between fronts 4 ms apart. Server cores include 12 for the catalog and a worker.

| Nodes | Fronts | Held a second | p99 | Per server core | Nodes' cores busy | Readers' cores busy |
|---|---|---|---|---|---|---|
| 12 | 1 | 64,000 | 33 ms | 2,000 | 22% | 38% of 20 |
| 72 | 6 | 250,000 | 36 ms | 1,890 | 29% | 55% of 40 |
| 249 | 21 | 350,000 | 37 ms | 820 | 23% | 54% of 88 |

**The target of 85% at 249 nodes is missed: it is 41%.** Every gateway talks to every front, so more fronts mean smaller batches and more packets for each lookup. At 249 nodes, 700,000 a second were all answered, with a p99 of about 50 ms in a usual second. Above the held rates the readers stalled at times too.

No cluster with fronts has had more than 249 nodes. [1,000 nodes on one machine](first-scale-runs.md) ran at 92966d8.

## Faults on real processes

One run of each with `--fronts 2 --records --members 5 --cache-mib 2` and the defaults: six nodes, format `compact`, a million hashes, 80,000 hashes and 2,000 lookups a second.
It had 4 cores of a shared AMD EPYC, so these show leases and time-outs, not latency. No answer was wrong.

| Scenario | Lookups refused | Longest wait for an acknowledgement, s | Recovery, s |
|---|---|---|---|
| Kill, freeze or cut off a node | 0 of 37,866 | 2.5 to 3.0 | 0.3 to 0.8 |
| Kill, freeze or cut off a worker | 0 of 65,472 | 2.4 to 5.6 | 0.6 to 3.1 |
| Kill, freeze or cut off a follower | 0 of 38,279 | 0.2 to 0.8 | 0.3 to 1.0 |
| Kill, freeze or cut off the leader | 0 of 37,661 | 1.6 to 1.8 | 0.3 to 0.6 |
| Empty, earlier, torn, flipped or full disk of a node | 0 of 77,971 | 2.7 to 4.5 | 1.0 to 3.0 |
| Empty, earlier, torn, flipped or full disk of the leader | 0 of 54,400 | 0.8 to 1.4 | 0.7 to 1.7 |
| `kill-front`, `isolate-front` | 0 of 23,649 | 0.2 to 0.3 | 0.2 to 0.3 |
| `lose-zone` | 0 of 17,379 | 3.6 | 2.7 |
| `rolling-restart` | 0 of 22,074 | 5.8 | 0.6 |
| `grow`, `drain`, `spare` | 0 of 58,911 | 3.1 to 5.6 | 1.1 to 3.2 |
| `fill-group` | 0 of 29,595 | 9.8 | 1.2 |
| `kill-everything` | 4,237 of 12,382 | 5.1 | 3.9 |
| `group-down` | 4,795 of 15,468 | 6.6 | 2.1 |
| `no-majority` | 4,776 of 30,980 | 14.0 | 5.2 |
| `flap` | 0 of 57,162 | 8.5 | 2.8 |
| `overload` | 3,228 of 25,050 | 4.4 | 0.9 |

`fill-catalog` failed in one run of two. If the members' disks fill within moments of each other, the leader may hand over in an election that cannot be saved, and the catalog has no leader until there is space.

## The store

| Cold repeats a second, on one node | Store | Growth at the peak, with the log |
|---|---|---|
| 12,000 | 2.9 GB, alone | 1.4% |
| 36,000 | the same | 3.8% |
| As fast as they are taken: 125,000 | 1.1 GB, in a cluster | 11.0% |
| The same, beside lookups: 121,000 | 0.6 GB, in a cluster | 11.8% |

These are from 1f2b03a. The last two are `hushdex-lab bench repeats-cold` with workers that know none of the repeats, and three nodes on four cores and one busy disk.
A flood's first round may hold 64 MiB, which delayed acknowledgements there by up to 45 s. At rest twins are at most a 64th.

```
go test ./internal/node/store -bench Store -entries 50000000 [-contexts N] [-value N] [-cached N]
```

loads one store as a node would and times lookups, repeats and start-up. `-cached 7` caches a seventh.
`-bench Repeats` sends everything again.

On a busy AMD EPYC virtual machine, in single runs whose times vary by about 30%:

| Entries; contexts | Disk, B/entry | Open | Loading an entry: CPU; bytes written |
|---|---|---|---|
| 64 million; 1 million | 32.3 | 0.3 s | 1.3 µs; 161 |
| 600 million; 1 million | 29.0 | 1.2 s | |
| 20 million; 10 million | 109, mostly records | 2 s | 3.3 µs; 234 |

`-bench Traffic -benchtime 1x` sends the standard workload's keys on a schedule. With 64 million entries and no records read, a lookup takes this many reads:

| A seventh cached | The same, with evenly hot keys | The same, with all slots asked for | A thirtieth cached |
|---|---|---|---|
| 0.47 to 0.51 | 0.51 | 0.73 | 0.79 |

A read costs 11 µs of CPU among 32, 18 among 4, and about 60 alone. [The journal](disk-reads.md) has the floor.

```
go test ./internal/node/scan -bench Answers -keys 8388608 -contexts 1048576
```

times whole answers on a replica with recent changes of every kind. "Amid changes" means that nine providers and nine
contexts have changed since the asker's version. On the same machine, where runs vary twofold:

| A node names the records (840 bytes) | The same, amid changes | A node sends them (7 kB) | A front joins for a gateway | A front joins for an app |
|---|---|---|---|---|
| 2.0 µs | 3.6 µs | 9.3 µs | 3.2 µs | 8.7 µs |

## Faults on real processes, before the store had its own cache

One run of each with `--fronts 2 --records --members 5` and the defaults: six nodes, format `compact`, a million hashes, 80,000 hashes and 2,000 lookups a second.
It had 5 cores of a shared AMD EPYC, so these show leases and time-outs, not latency. No answer was wrong.

| Scenario | Lookups refused | Longest wait for an acknowledgement, s | Recovery, s |
|---|---|---|---|
| Kill, freeze or cut off a node | 0 of 37,378 | 2.6 to 3.0 | 0.4 to 0.6 |
| Kill, freeze or cut off a worker | 0 of 74,091 | 2.6 to 5.5 | 0.5 to 5.1 |
| Kill, freeze or cut off a follower | 0 of 37,718 | 0.2 to 0.5 | 0.5 to 0.7 |
| Kill, freeze or cut off the leader | 0 of 38,070 | 1.1 to 1.5 | 0.5 to 0.9 |
| Empty, earlier, torn, flipped or full disk of a node | 0 of 64,245 | 2.6 to 3.7 | 1.1 to 2.8 |
| Empty, earlier, torn, flipped or full disk of the leader | 0 of 54,770 | 0.8 to 1.2 | 0.8 to 1.8 |
| `kill-front`, `isolate-front` | 0 of 26,702 | 0.4 | 0.5 to 1.2 |
| `lose-zone` | 0 of 14,342 | 3.8 | 1.4 |
| `rolling-restart` | 0 of 19,809 | 2.4 | 0.7 |
| `grow`, `drain`, `spare` | 0 of 78,740 | 4.4 to 5.0 | 1.7 to 6.8 |
| `fill-group`, `fill-catalog` | 0 of 63,317 | 9.8 | 1.2 to 1.4 |
| `kill-everything` | 4,139 of 12,300 | 5.0 | 3.9 |
| `group-down` | 4,817 of 14,033 | 5.7 | 1.4 |
| `no-majority` | 5,494 of 28,952 | 13.4 | 4.2 |
| `flap` | 13 of 58,278 | 8.4 | 4.2 |
| `overload` | 14 of 21,054 | 2.3 | 0.4 |
