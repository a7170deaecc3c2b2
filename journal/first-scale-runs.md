# The first version at scale, run by run

**Superseded** by [real-readers-at-scale](real-readers-at-scale.md), which has harder readers.

The runs behind the scale figures of 92966d8, with their commits and conditions, and the sizing drawn from them.

Hushdex has served 250,000 lookups a second from 2 billion hashes on 72 one-core machines, at a p99 of 25 to 30 ms. It has also run on 249 machines, and with 1,000 nodes on one. No answer was wrong. The sizing for 60 billion hashes is extrapolated.

## Two billion hashes on 72 machines

| Virtual machines (AMD EPYC, 4 GiB a core) | |
|---|---|
| Nodes | 72 of one core and an 8 GiB disk, in three zones |
| Catalog; workers; providers | Three of 4, 4 and 8 cores; two of 8; two of 8 |
| Readers | 16 of 4 cores, each with one client at its defaults |

A round trip takes 1 to 2 ms, through tunnels that use the machines' own cores, and some machines are half as fast as others. [The lab](../docs/lab.md) has the commands. Each figure is one run, of servers from 0eece70 to d662625 and the client of 6ef163f. [The journal](two-billion.md) has the worse runs.

**Loading** took 31 minutes for 4.25 billion advertised hashes, 2 billion of them distinct: 2.3 million a second, against a target of 1 million. The log took up to 4.5 million a second, and one chain 0.8 to 1.8 million. Each node then held 167 million entries in 4.4 to 4.7 GiB. After every process was killed, the nodes were ready in 2 s.

| Lookups; hashes a second | For | p50; p99, over the readers | Refused | Median machine's CPU; memory | Verdict |
|---|---|---|---|---|---|
| 8,320; 2,667, which whole advertisements made 4,200 | 1 minute | 3; 6–7 ms | 0 | 22%; 90% | Held |
| 250,000; 80,000 | 10 minutes | 6–11; 25–30 ms | 0.016% | 82%; 93% | **20 ms is missed.** Five readers had a 10-second window over 40 ms, the worst 57. |
| The same, with the replay below | 10 minutes | 7–9; 25–29 ms | 0.095% | | Held for 400 s. **Three later windows of 60 were not**, while the machines were being administered. |
| 350,000; 80,000 | 20 s | 7–10; 27–31 ms | 16 lookups | | The highest rate held. 450,000 was not. |

CPU and memory were measured from outside the machines, so they include the tunnels and the page cache. A node's own memory was 167 to 262 MiB. The limit is the slowest nodes' cost for each message, most of it in the kernel and the tunnels.

| At 250,000 lookups and 80,000 hashes a second | Worst one-second p99 of any reader | Refused | Recovery |
|---|---|---|---|
| A context of 50 million entries is removed | 49 ms | 0 | Acknowledged in 0.16 s. The return of its space was not watched. |
| 100,000 advertisements, workers killed half way | Over 1% refused in 1 second; otherwise 258 ms | 4,316 | 214 s in all, at one round trip each; 8 s of it after the kill |
| Half of the lookups ask for one key | 44 ms | 0 | |
| A node loses power for 10 s | Over 1% refused in 1 second | 8,917 | Ready 1 s after its restart |
| The leader is cut off for 15 s | 100 ms | 1,418 | A new leader in 1 s |
| A node is replaced by an empty one | 44 ms | 0 | 74 s to copy 4.5 GiB |
| A zone is cut off for 30 s | **Over 1% refused in 20 seconds** | 140,000, or 1.8% | 2 s after it returned |

The rate held in every 10-second window except after the power cut, in one, and without the zone. No acknowledgement took over 5.4 s in the last four rows. Without faults there are also bursts of 1,000 to 4,000 refusals, every minute or two, so the small counts above may not be the event's. **These nodes lack the room to lose a zone at this load.**

## From 12 to 249 machines

Each node gets 200,000 hashes and 1,111 more a second. Readers of 4 cores offer 2,000, 3,500, 5,000, 6,500 and 8,000 lookups a second for each node, for 20 s each. All readers' lookups are judged together. These are single runs, of 745f9ff and, at 72, d662625.

| Nodes | 12 | 72 | 249 |
|---|---|---|---|
| Readers | 3 | 16 | 47 |
| Highest step held, for each node | 8,000, the top one | 8,000, the top one | **3,500** |
| In all | 96,000 | 576,000 | 871,000 |
| p99 there, over the readers | 9–10 ms | 17–22 ms | 22–107 ms |
| Late or refused at 8,000, worst window | 0.00% | 0.03% | 12% |
| Acknowledgement p99, over all steps | 0.26 s | 0.65 s | 3.3 s |

**The target of 85% at 249 nodes is missed: they hold at most 44% of what 12 do, for each node.** The more readers and nodes, the fewer lookups share a message. For a given load, prefer fewer and larger nodes and readers.

## Many nodes on one machine

```sh
hushdex-lab bench scale --quick --nodes 1000 --cores 28
```

Each node has one thread. Every size gets a million hashes, 80,000 hashes a second and 5,000 checked lookups a second, for 10 s. Then a zone's nodes and the catalog's leader are killed at once. These are medians of three runs of commit 0eece70, with some ranges, on the quiet machine of [the first benchmarks](first-benchmarks.md). Until the kill every run held its rate and refused nothing. No answer was wrong.

| Nodes | 12 | 100 | 333 | 1,000 |
|---|---|---|---|---|
| Leader's CPU, cores | 0.41 | 0.64 | 1.07 | 1.35 |
| Leader's messages a second, in and out | 3,253 | 5,989 | 10,976 | 12,765 |
| All nodes' CPU, cores | 1.1 | 2.3 | 4.7 (4.2–6.1) | 8.2 (6.7–9.1) |
| A node's connections within the cluster | 4 | 4 | 4 | 4 |
| Announce to acknowledgement, p99, s | 0.18 (0.17–0.19) | 0.18 (0.18–0.20) | 0.25 (0.24–0.30) | 0.72 (0.66–0.76) |
| Lookups that had to ask the catalog | 0.06% | 0.18% | 1.3% | 4.2% |
| Lookup p99, ms | 1.8 (1.7–1.9) | 4.0 (3.2–8.7) | 10 (9.7–15) | 17 (16–37) |
| With a zone lost: refused, of about 60,000, in each run | **8**, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| With a zone lost: worst ten-second p99, ms | 2.5 (2.0–15) | 4.5 (2.7–6.1) | 11 (9.0–**63**) | 36 (31–**176**) |
| With a zone lost: longest acknowledgement, s | 5.2 | 5.4 | 5.5 | 5.9 |

Lookups in doubt wait for the election, and acknowledgements wait for the dead leader's leases too. The 8 refusals match a defect in forwarding that 9fa9824 fixed; these runs have not been repeated since.

Give each catalog member two cores or more past 300 nodes. At twice this crowding, 70 nodes to a core, the cluster still ingests and answers, but its p99 is over 40 ms. [The journal](scale.md) has those runs.

## Sizing for 60 billion hashes

The load is 120 billion entries in 40 million contexts, 250,000 lookups and 80,000 hashes a second, in format `compact`. **M** marks a measured input, **A** an assumption. Every result is extrapolated.

| Input | |
|---|---|
| M | 28.6 bytes an entry, so 3.4 TB a copy and 10.3 TB in all |
| M | [40 million contexts](contexts.md), in a store alone, take about 6.5 GB of disk and 0.7 GiB of live heap on every node. The catalog was run with 5 million. |
| M | 6.6 kB an answer. A one-core node answers 3,500 lookups a second when few share a message. |
| M | Loading at 2.3 million hashes a second. Copying under load at 62 MiB/s between one-core machines, and 150 to 250 on loopback. |
| A | Disks three quarters full; 1.5 disk reads a lookup; a large server copies 150 MiB/s |

| | Small machines: 2 cores, 16 GiB, 32 GB disk | NVMe servers: 16 cores, 128 GiB, 2 TB |
|---|---|---|
| Entries on a node, beside its records | 17.5 GB | 860 GB |
| Nodes | 591, in 197 groups | 12, in 4 groups; space alone would allow 9 |
| Memory | 2 GiB for the process, 6.5 GB to keep records cached, and the rest caches two fifths of the entries | The same, and the rest caches a seventh |
| Lookups a second on a node; with a zone lost | 420; 630 | 21,000; 31,000 |
| Disk reads a second on a node, with a zone lost | 950 | 47,000 |
| Network out of a node, with a zone lost | 4 MB/s | 210 MB/s |
| Rebuilding a node | 6 minutes | 1.5 hours |
| Indexing from scratch | 15 hours | 15 hours |

Machines with 4 GiB and 8 GB of disk cannot hold 40 million contexts, since every node keeps every record. They suit about 5 million. No more than 249 separate machines have been tried.
