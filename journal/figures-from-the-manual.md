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
