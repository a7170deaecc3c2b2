# Cold benchmarks, and where 1f2b03a stands

## One budget for two kinds of cache

1f2b03a caches in the page cache, and later builds in their own memory. The lab gives both a seventh of the nodes' folders: through `--cache-mib` where a build has it, and otherwise by a control group whose limit follows the nodes' own memory every 10 ms. The page cache is measured after each run, and a run fails if the cap did not hold.

- **Reads are counted by a control group for each node.** The disk's own count includes other programs, and a process's counts bytes and not requests. The same group slows a disk, though only 0.1 s at a time.
- **Our first test for a full cache was wrong.** It waited until as many bytes had been read as the cache holds, at a low rate and for 12 s at most. Scrubs and dedup read too, and one search began with its caches nearly empty. The lab now asks the node, and raises the rate until it is 95% full.
- **The cage can harm what it measures.** When the lab ran out of files its keeper stopped, and nodes hung or crashed at the last limit. The keeper now goes on after an error. It still runs in the lab's process, so a swamped lab can delay a node whose heap grows. A build with its own cache is therefore no longer caged, and has its clean pages dropped instead.
- **Bytes read as 7 a lookup** once the client used `send` and `recv`, which a process's counts leave out. They now come from each connection's `TCP_INFO`.
- **Two measures flattered.** A stall can cut a search short, so that twice the "held" rate was held too: `overload` now goes on from there. And `slow-disk` took half of the reads to allow half of the lookups, though some need no read.

## 1f2b03a

One `--quick` run each, with that build's own client, on 8 cores of a machine that others kept busy. Its host took up to half a core. **Searches were often cut short by that, so the rates are low, and differences under a half mean nothing.** The index had 2^24 hashes, or 2^21 with 12 or 48 nodes, in 40,000 contexts. No answer was wrong.

| | Server cores | Result |
|---|---|---|
| `lookup-cold` | 2 | 2,970 a second per core, and 1.28 reads a lookup, or 0.76 without ingestion. The disk gave 64,000 reads a second to 64 threads. |
| With a thirtieth | 2 | 1,890, and 7.7 reads, or 1.35 |
| With an even hot set | 2 | 3,430, and 2.6 reads, or 0.99 |
| All cached | 2 | 3,520 |
| `lookup-direct`, cached, at 6,000 a second | 4 | About 120 µs in the servers and 170 in the client |
| `lookup-apps` | 4 | 5,090 |
| `lookup-browsers` | 4 | 820, and 1,160 behind nginx, which then spoke plain HTTP to the fronts |
| `overload`, gateways | 2 | 1.26 of 11,900 a second. Of the rest, 87% were refused within 100 ms. |
| `overload`, browsers | 2 | 0.08 at twice 4,000 a second, and 0.02 at three times |
| `pause`, three times at 2,900 a second | 2 | 174 refused, and 1 or 2 s to recover |
| `slow-disk`, at 1,870 a second | 2 | 1,835 ms, none refused. With all at half, p99 was 110 to 180 ms and half were timely. |
| `neighbours`, with 16 loops of handshakes and one hash in 26,000 contexts | 2 | About nine in ten refused or failed |
| `failover`, at 8,200 a second | 4 | 76 ms, with the front killed. None refused. |

On 2 cores, ingestion and lone lookups take most of the CPU, so cold and cached are close.

Two figures are missing. The search for the apps' rate in `overload` was cut short, so their shares say nothing. And the old client could not make `lookup-direct` at 12,000 a second, or cold: it answers a slow node with more connections, and 32 of them used up the lab's 20,000 files.
