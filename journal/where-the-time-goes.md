# Where the time goes at full size

## The questions

One machine cannot show these, since its processes share cores and have no network between them.

1. At the target size of 2 billion hashes and 250,000 lookups a second, what do the machines spend their time on, and how far is that from the least that they could need?
2. Which lookups are the slowest, and why?
3. What gives way first under more load, a hot key, and faster ingestion?

**A node costs 1.2 times what a bare program does, because both pay for messages and little else. The slowest lookups are those of readers whose hosts starve them.** So cheaper scans gain nothing at this size, and fewer messages do. [One machine](lookup-cpu.md) has the opposite limit. No answer was wrong, of 146 million.

## The set-up

This is d7baff1d, set up as in [the last run](machines-with-a-control.md): 2^31 hashes and 6 million uploads, 249 one-core nodes that cache a seventh, 3 members, 3 workers, 17 fronts, 32 gateways and 34 machines of apps. That is the target test, and a 28th of the index that Hushdex is meant for. The machines were virtual, on shared AMD EPYC hosts, and busier than last time. Their network is a tunnel that uses their own cores. Each figure is from one run.

The control is the bare program that sends messages of the same sizes along the same paths. It ran at a low rate beside every step, and then alone at the full rate for twice 11 s. `hushdex-lab site sum` gives the lookups' figures. Those of the load and the growth are from `/proc`, every 10 s, and from `provider list` and `status`.

## The table

| | Load, on 72 nodes | Growth to 249 | Lookups: 250,000 a second, during ingestion |
|---|---|---|---|
| **Took** | 1,535 s for 4.57 billion hashes | 83 s for 284 GB | 59 cores, or 4,200 lookups a second each |
| **The limit** | 460 s | 66 s | 51 cores |
| Counted from | The bare log's 10 million entries a second, on one machine | The sources' CPU for those bytes, with none idle or stolen | The control alone: 0.165 cores a node, and 0.58 a front |
| **Half, 90%, last** | Of 484 chains: 490, 736 and 1,535 s | Of 177 new nodes: 68, 78 and 83 s | Gateways' own p99s: 24, 36 and 590 ms |
| **A typical request, and the slowest 1%** | | | Gateways 4.0 and 250 ms, apps 7.8 and 45. The control beside them had 3.5 and 157, and 6.2 and 41. |
| **Whose time follows** | The leader, and a node, up to the 90% | A source | The median node, and front |
| Computing | 26%, 15% | 30% | 10%, 8% |
| In the kernel, for sockets and files | 9%, 5% | 17% | 10%, 5% |
| Sending: the tunnel, and others' processes | 15%, 5% | 20% | 37%, 33%, of which 3 points are the control |
| Waiting for the disk | 1%, 3% | 5% | Under 1%. A node's disk was busy for 6% of the time. |
| Taken by the host | 3%, 2% | 12% | 3%, 5% |
| Idle, and for what | 46%, 71%: probably for the log, whose parts are serial. This run did not measure that. | 14% | 38%, 48%: for lookups |
| **Why the last were last** | More work. Two chains have 1.08 billion hashes each, and one chain goes at 1.25 to 1.5 million a second. Meanwhile its worker used 1.6 of 8 cores, and the other machines were mostly idle. | Each waited its turn at a busy source. | Slower machines. Hosts took 38% and 65% of two gateways' CPU. Their p99s were 590 and 369 ms, and the control's on the same two 298 and 279. |

The column of lookups is the second of three steps of 30 s. The other two had p99s of 385 and 201 ms over all readers, where this one had 229. **So the rate was not held,** and the control did not hold it either: alone, its gateways had p99s of 124 and 61 ms.

A gateway's typical 4.0 ms is about 2.9 on the network and in its own machine, and 1.1 in the node. Of that, waiting for the core takes 0.6 and the disk 0.5, as means. An app's 7.8 ms has 5.0 in the front, nearly all of it waiting for the node. In the nodes the slowest 1% took 10 to 20 ms, and in the fronts 20 to 40.

## What gives way first

Each step took 30 s. The control's figures are from beside it, so they include the queues that our traffic caused.

| Lookups a second | p50 in ms: gateways, apps | The median gateway's p99 | The control's p50 | A node's own cores | Its machine is idle |
|---|---|---|---|---|---|
| 250,000 | 4.0, 7.8 | 24 | 3.5, 6.2 | 0.20 | 38% |
| 500,000 | 11, 25 | 50 | 5.5, 17 | 0.23 | 14% |
| 750,000 | 19, 46 | 61 | 7.5, 27 | 0.22 | 8% |
| 1,000,000 | 26, 1,970 | 72 | 8.2, 31 | 0.23 | 5% |
| 250,000, half for one key | 9.2, 15 | 59 | 3.0, 6.8 | 0.13 | 56%; the key's three replicas 4, 17 and 21% |
| 250,000, with a million hashes a second coming in | 4.0, 8.7 | 24 | 3.2, 6.8 | 0.21 | 36% |

- **More load fills the nodes' machines with packets, while the process stays at a quarter of a core.** Its queue is in front of the process, where the node cannot see it, so lookups share messages only once they are slow. The delay is then the only sign that a sender has.
- **A hot key is the same fault on three machines,** and it is ours: the control's gateways had a p99 of 32 ms, and ours 68. Each of 49 senders may ask each replica every 12 ms, and those machines were full at 1,900 to 3,400 packets a second.
- **At a million a second the apps ran out.** Each has one lookup under way, so 10,000 of them cannot make 200,000 a second at 50 ms. Their queue grew until 232,000 timed out, and it cost 99,000 more in the next step, on four machines. No server refused anything, and the gateways lost none.
- **Twelve times the ingestion changed nothing for the median reader.** Acknowledgements took 5.5 s at p99, against 3.5 beside the hot key and 7.9 over the rising load.

## A hot key stays at one replica

We first meant to space all requests by a target's delay, as one rule for hot keys and for load. The arithmetic ruled that out. At 500,000 a second a gateway has a lookup for each node every 20 ms, so it cannot fill a message within the 40 ms.

A hot key can be cheaper. Every sender preferred the same replica, and then followed the delays from lookup to lookup, so it kept a beat of 12 ms at up to three. Now each keeps the key at one replica of its own choosing (02f071ed).

Commit 2a1b38f4 changed the rule every 15 s on a second such cluster, and went round three times. Half of 250,000 lookups a second were for one key. **By mistake no ingestion ran.** Cells are the median gateway's p99 in ms, and then that of all readers. The hosts grew busier with each round.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| As before | 44, 60 | 44, 59 | 52, 160 |
| **One replica, every 12 ms** | **26, 44** | **36, 61** | **50, 270** |
| The same, every 18 ms | 26, 43 | 41, 60 | 45, 184 |
| The same, every 8 ms | 26, 40 | 33, 119 | 51, 160 |

The median gateway gained in each round, by less as the hosts took more. The p99 of all readers gained only in the first, and **the rate was not held.** The gap made no clear difference, so it stays.

## After the work on the read path

That second cluster then ran d7baff1d and 1f278db2, once each, just after a restart and during ingestion. Each cell has three steps of 20 s at 250,000 a second. The first run lacked 3% of its rate, since five machines of apps did not get ready.

| | d7baff1d | 1f278db2 |
|---|---|---|
| Cores of a node; of a front | 0.18; 0.47 to 0.48 | 0.19; 0.48 to 0.50 |
| Gateways' p50, and the control's | 4.7 to 5.5; 4.2 to 5.0 | 4.6 to 5.0; 4.0 to 4.5 |
| Gateways' p99, and the control's | 94 to 131; 74 to 100 | 106 to 139; 85 to 107 |
| Apps' p99, and the control's | 119 to 164; 109 to 144 | 147 to 176; 136 to 169 |
| Half, 90% and last of the gateways' own p99s, in the second step | | 29, 121 and 221 |
| A node's time then: computing, kernel, tunnel, host, idle | | 10, 9, 31, 5 and 41% |
| The same of a front | | 7, 5, 25, 17 and 42% |

**Nothing changed at this size, as the first table predicts.** Neither program nor the control held 40 ms, because the hosts took 40% or more of a tenth of the gateways' and fronts' machines. No answer was wrong, and none was missing.

## What stands in the way

- **Lookups:** one message for each lookup. A one-core machine on this network is full at about 1,500 of them a second, and the bare program's cost is five sixths of ours. Fewer and larger nodes would let lookups share messages.
- **The tail:** readers' and fronts' machines that their hosts starve. The control shows the same tail.
- **The load:** half of its time is two chains that run alone, so one chain must use more than one worker's pipeline. In the other half no machine is full, so the serial parts of the log need measuring next.
