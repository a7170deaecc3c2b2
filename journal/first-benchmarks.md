# The first version's benchmarks, run by run

**Superseded:** the workload, by [standard-workload](standard-workload.md); the figures, by [final-figures](final-figures.md).

Every run behind the figures of 92966d8, with its commit and conditions. The workload had four clients and 750 contexts.

On 6 cores, with 50 million hashes in three synced copies and 80,000 hashes a second coming in, Hushdex holds
436,000 default lookups a second on a quiet machine and 349,000 on a shared one, at a p99 under 40 ms.
storetheindex with dhstore, "the peer", holds 5,800 on the shared one, with one copy. Hushdex gave no wrong answer in any run on this page.

Each row is `hushdex-lab bench NAME`. A cell lists every run, with the **median** of three in bold.

## Against the peer

These ran in turn on the same cores of the shared machine, at commit afb2bed unless marked.

| NAME | Unit | Hushdex | Peer | Target | Verdict, against the peer's median; its best |
|---|---|---|---|---|---|
| `lookup` | lookups held a second per core | 45,827, **58,086**, 72,863 | 858, **971**, 1,000 | 10× | **Met**: 60×; 58× |
| `lookup-exact` | the same | 171,141, **195,376**, 195,570 | the same | 30× | **Met**: 201×; 195× |
| `lookup-ipni` | the same | 8,371, **9,739**, 12,338 | the same | 5× | **Met**: 10.0×; 9.7×. One run of 99afd8f, not in turn, also held 9,739 |
| `lookup-cold` ¹ | disk reads per lookup | 0.57, **0.65**, 0.73 | 0.92, **0.95**, 0.96 | 1.1 | **Met**. In pages, 1.06 against 11.7 |
| | lookups held a second per core | 9,400, **10,268**, 10,319 | 426, **488**, 917 | 5× | **Met**: 21×; 11× |
| `size` ³ | bytes per entry | 28.6 | 132.9 | 32 | **Met** |
| `size --format ipni` ³ | the same | 102.9 | 132.9 | 0.8× | **Met**: 0.77× |
| `ingest`, 10 million hashes ² | CPU seconds per million | 3.94, **4.13**, 4.58 | 26.6, **26.9**, 30.7 | 5× less | **Met**: 6.5×; 6.4× |
| `ingest` ³ | the same | 4.24; `ipni` 11.2 | 38.5 | 5× less | **Met**: 9.1× |
| `repeats`, 10 million hashes ² | percent growth at the peak | 0.001, **0.002**, 1.81 | 30.7, 30.7 | 2 | **Met**, once narrowly |
| | bytes written per repeat | 85.3, **85.5**, 86.9 | 1,425, 1,433 | 5× less | **Met**: 17×; 17× |

¹ Two runs of 73fcdb4, whose workers had a lower priority, and the 9,400 of 745f9ff. ² 745f9ff. Two of the three `ingest` pairs, and `repeats`, ran on cores 0 to 15, which other work also used.
The peer's `repeats`, and one of ours, resent half of an index of 20 million; our other two did not alternate with it.
³ One run each, not in turn: 1a9096a, and the peer some hours earlier on a busier machine.

- **The peer varies.** The best that it has ever held here at this size is 1,638, some hours before these runs. Against that, the first three ratios are 35×, 119× and 5.9×.
- **The peer's rate is judged by its lookups alone.** In two of its three warm runs it acknowledged only 68% and 76% of the stream in time, which would have lost Hushdex the run. Ingestion takes about four of its six cores.
- **The cold rate is not steady.** Reads are counted in a further 30 s at the rate found. In all three of those runs only 92 to 98% of a window's lookups were in time, while other work used the disk. The peer lost one of its three.
- A complete lookup costs the servers 15 µs, 4.5 exact and 86 as stock requests, and the peer 883, with ingestion included. The generator used 8 to 9 of its 10 cores for `lookup-exact`, and may be part of that limit.
- Format `ipni` ran on tmpfs, for want of disk, so its syncs were free. All else ran on the disk.

## On quiet machines

Commit afb2bed unless marked. Events ran at 218,000 lookups a second.

| NAME | Unit | Runs | Target | Verdict |
|---|---|---|---|---|
| `lookup` | lookups held a second per core | 71,956, **72,623**, 72,623 | | 12 µs each; a node holds 190 to 314 MiB |
| `ingest` (73fcdb4) | CPU seconds per million | 4.25, 4.29 | | 1.2 million hashes a second, and 410 bytes written for each |
| `remove` | seconds | 0.18, **0.29**, 0.41 | 2; space in 10 minutes | **Met**. 90% of the space was back in 37 to 52 s |
| `replay` (745f9ff) ⁴ | seconds | 48.1, **48.1**, 49.9 | 30, rate held | **Missed** by 18 s, and 0.2 to 2.6% of lookups were refused. One run of 99afd8f ⁵ took 41.5 s, refused none, and had a window with a p99 of 80 ms ([profile](replay.md)) |
| `hot-key` (cbcb54a) | share of the standard rate | 2.22, **2.31**, 2.44 | 0.9 | **Met**: lookups for one bucket share a query |
| `fresh` (73fcdb4) | p99 seconds | 0.53, **0.58**, 0.60 | 1 | **Met**. Workers had a lower priority than now; one run of 99afd8f ⁵ gave 0.87 |
| `failover` | worst one-second p99, ms | 20.0, **23.6**, 33.8 | 40, no refusal | **Met**; 12.0 in one run of 73fcdb4 |
| `overload` | timely answers, as a share of the held rate | 1.51, **1.60**, 1.82 | 0.8; the rest refused | **Met** for the share. **Missed** for 5 to 6% of the rest, which were answered late. The generator sent 2% late |

⁴ On a slower machine of the same kind, where one `lookup` of that commit held 51,268 per core and one `ingest` took 5.57. So `replay` had 71% of the held rate and not half.
That the machine and not the commit was slower is an inference.
⁵ On the shared machine, beside one other benchmark.

### Other paths

| NAME | Unit | Runs | |
|---|---|---|---|
| `lookup-forwarded` (745f9ff) ⁴ | lookups held a second per core | 1,584, **2,072**, 2,790 | At cbcb54a on a faster machine, 4,360, **6,832**, 8,620. Nearly half of the cores stay idle, and `--quick` holds 11,000 to 27,000; [the cause is not known](forwarding.md) |
| `crowded` | p99 of other lookups, ms | 10.0, **10.2**, 17.9 | The hash in 26,000 contexts itself takes 7 to 8 ms, and 30 to 39 at p99 |
| `start-up` | seconds | 1.30, **1.34**, 1.40 | After every process is killed |
| `catch-up` | seconds | 14.6, **15.9**, 19.3 | An emptied node copies 150 to 200 MiB a second, with the rate held |
| `contexts` (24bd989) | most MiB in one process | 511 | 5 million contexts, on the shared machine and tmpfs; 11,900 lookups a second per core on 3 cores ([journal](contexts.md)) |
| `repeats-cold` (37d8203) | percent growth at the peak | 11.8, 11.0 | 10 and 20 million hashes, on the shared machine. With a cold cache the 2% is **missed** above 12,000 repeats a second on a node ([journal](cold-repeats.md)) |

[The first scale runs](first-scale-runs.md) has the figures for many nodes and for separate machines.

## Method

```sh
mkdir -p bin && go build -o bin/ ./cmd/hushdex ./cmd/hushdex-lab
bin/hushdex-lab bench lookup --quick                        # about a minute, 1.5 million hashes
taskset -c 16-31 bin/hushdex-lab bench lookup --dir /tmp/c  # full size; later runs reuse the loaded folder
```

A benchmark needs Linux and `taskset`, and `lookup-cold` also root and cgroup v1. It starts three catalog members, two workers and three nodes,
all pinned to the first 6 allowed cores (half of them, on a small machine), and keeps the generator on the rest.
It ends with one line of JSON. `--profiles DIR` saves CPU profiles, and `--help` lists the other flags. [The lab](../docs/lab.md) describes the workload and the checker.

- **A lookup** is complete when the reader has every provider, context ID and metadata. Four clients share the load. The stock IPNI requests, to Hushdex
  and to the peer alike, are the hash and then one `/metadata` for each key, about two requests a lookup, with `/providers` cached.
- **Load is open-loop**, and timed from the scheduled send.
- **A rate is held** over 30 s when p99 is under 40 ms in every 10-second window with unanswered lookups counted as too slow,
  at most 0.1% are unanswered, none is wrong, the generator sent all of them and 99% within 40 ms, and 95% of the stream's hashes were acknowledged
  within 2 s of when the stream was due to have sent them. A search finds the highest such rate to within 6%.
- **Events** happen at half the held rate, with 1% of lookups aimed at what was just announced. `replay` kills both workers and restarts them at once.
- **`ingest`** counts all processes until their writes have stopped, so merges after the acknowledgement are included. It also reports **`size`**: a node's whole folder, and for the peer both of its folders.
- **`lookup-cold`** charges the reads of ingestion and merges to the lookups. It gives the smaller of two upper bounds: the whole disk's read requests, and the pages that the servers read.
  A process's own memory, such as the peer's 1 GiB block cache, comes on top of the cap.

**The peer** is storetheindex f66194e7 (0.12.1 and 75 commits, built without its relayx store and load test) writing to dhstore 831576e, with default settings on loopback.
It returns removed hashes once their context ID is used again, which is not held against it. It gets the same cores, data and driver:

```sh
bin/hushdex-lab bench lookup-ipni --find http://127.0.0.1:40080 --providers http://127.0.0.1:3000 \
    --ingest http://127.0.0.1:3001 --pid DHSTORE_PID,STORETHEINDEX_PID --data DHSTORE_DIR,STORETHEINDEX_DIR
```

That command also requires the acknowledgements. [The journal](baseline.md) has the one line that waives them, each run's conditions, and the comparison with the first version of Hushdex.

**Hardware.** Virtual machines of one kind: 32 cores of an AMD EPYC (family 26), 125 GiB, a virtual disk, Go 1.26, everything on loopback.
On the shared one, builds and tests ran on the other 16 cores and the same disk, at a load average of 16 to 46 for the lookups (144 in one run) and up to 275 for the rest.
The quiet ones ran nothing else but, in most runs, a second benchmark on their other 16 cores and the same disk.
