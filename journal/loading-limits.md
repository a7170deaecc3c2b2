# What limits a load

**Partly superseded:** [ingest-cpu](ingest-cpu.md) has an advertisement's cost and charge.

All runs were on two to six cores of a machine whose load average was 30 to 50. None was on separate machines.

## One long chain at a million hashes a second

On 72 machines the two largest chains went at 0.6 to 1.8 million a second, with everything mostly idle.

We first looked for a stage that one thread does for the whole chain. There is none: the dearest, the leader's loop, takes under 0.1 µs a hash. So the limit is a window, and a chain has three.

| Window | Was | Gives a million a second if one turn of it takes |
|---|---|---|
| Unpublished steps | 27 MiB each for two chains | 1 s, or two rounds |
| Steps sent and not yet committed | 4 of 2 MiB | 0.3 s |
| Advertisements being fetched | 32, of about 13,000 hashes | 0.4 s |

The first fits best. A round waits for the slowest of all nodes, and of 72 one-core nodes some one is always flushing or merging, while the mean stays low. That is inferred.
To imitate it we ran 144 nodes on six cores, and kept one at random stopped, for 0.8 s at a time.

| One provider, 24 million entries, in turn | Seconds |
|---|---|
| 64 MiB unpublished | 52.3, 50.2 |
| 4 MiB for each group, up to 192 | 22.9, 22.2, which is the six cores' limit |

The second build also had the next change, and [those for the leader](thousand-nodes.md), which saved a few percent where nothing was stopped.

**Packets.** TLS wrote each record of 16 KiB by itself. [We had tried a buffer](mesh.md#writing) and seen nothing, and `BenchmarkSend` still shows nothing, because on a connection that is never idle TCP joins the records anyway. Steps and feeds start on idle ones.
With a pooled buffer of 256 KiB, loading 16 million entries into three nodes took 117,000 packets in place of 190,000, twice each. The members' CPU fell from 14.8 and 15.1 s to 13.7 and 14.4.

**Steps in flight.** Twelve had [gained 11%](slow-load.md#one-large-chain) at a delay of 0.1 s, and were dropped because paced nodes would get them turned away. A chain now has twelve only while few others are busy and its last commit took under 0.5 s. We did not measure it again.

**Left alone.** A wider window of fetches would hide a publisher's lost packets, but those may come from the 32 requests themselves. And a chain is still walked at a round trip an advertisement before any of it is applied: 85,000 take 3 to 9 minutes.

## Ten million contexts at 3,000 a second

We expected the table to fall off a cliff once its filters outgrew Pebble's cache. So we drove the ledger and the table alone, with 64 chains, up to ten million.

| µs an advertisement | At 300,000 | At 10 million |
|---|---|---|
| Applying, on one thread | 51 to 60 | 60 to 87 |
| The leader's two verdicts, on up to four | 41 to 60 | 63 to 84 |
| All of a follower's CPU, with compactions | 79 | 127 to 141 |
| All of the leader's | 120 to 137 | 184 to 220 |

There is no cliff, and three times the cache changed nothing. The one thread could apply 12,000 a second. With real processes, two million contexts kept four cores full at about 4,000 a second.
So the limit is the sum: about 450 µs in three members, 250 in a worker and what the synthetic providers need to sign and serve. **We did not make it faster.** It needs cores: about one for each 1,100 a second.

| Weighed | Would save, by the profile |
|---|---|
| A Bloom filter of the whole table in memory. Seven of the leader's eight reads find nothing, and a memtable has no filter. | A tenth, for a scan of the table at each start and 2 to 4 bytes a row |
| Another Ed25519 library | A twenty-fifth |
| No mark for each queued advertisement | Half of the writes, but outcomes depend on the marks |

## Replay beside lookups

On two server cores, lookups at half the held rate and the stream take 1.3 to 1.5. A replay needs about 80 core-seconds, so it cannot both hold the rate and end in 75 s there.
It did neither, because an advertisement was charged as 50 hashes and costs 140: at the throttle's floor it still filled the cores.

| 20,000 advertisements, 2^23 hashes, one run each | Charges for applying and finding | Slow from | Seconds | Worst 10 s p99, ms |
|---|---|---|---|---|
| Cold, 10,000 lookups a second | 50, 15 | 30 ms | 25, 32 | 385, 242 |
| | 125, 15 | 30 | 46 | 184 |
| Cold, 7,000 | 50, 15 | 30 | 31, 28 | 201, 147 |
| | 140, 90 | 30 | 32 | 63 |
| | 140, 90 | 15 | 50, and 85 while others used the cores | 86, 209 |
| Cached, on tmpfs, 8,000 | 50, 15 | 30 | 15 | 270 |
| | 140, 90 | 15 | 32 | **35: held** |

We kept 140, 15 and 20 ms, **and have no sound run of exactly that:** the machine's load average had passed 100, and both builds then refused lookups before the replay began.
An unlimited walk kept p99 under 40 ms in nearly every second of the quiet runs, and charging it in full doubled its time. At 15 ms a healthy cold cluster might sit at the floor, where an advertisement of a million hashes takes 8 s.

## On separate machines

One machine cannot answer these, since a load fills its cores first. What caps a load from scratch when no machine is full? Do 4 and 8 workers go faster than 2? What holds one long chain to 1.3 million hashes a second?

We loaded 2^28 hashes, or 570 million entries in 125,000 contexts, into 72 one-core nodes. Three members, the workers and four machines of providers had 8 cores each. They were virtual, and their hosts took up to half of a machine's CPU, so each figure, from one run, is good to about a fifth. Rates are the leader's `step_bytes_total` over 50 s or more, at 27 bytes an entry, less what was sent twice.

| Million entries a second | 2 workers | 4 | 8 | Two long chains alone |
|---|---|---|---|---|
| 292cd116 | 3.2 | 2.7 | **1.6** | 2.3 |
| With the first two changes below | | | 3.6 | 2.3 to 2.6 |
| With all three | | 2.9 | 3.9 | 3.5; or 2.6 where both fell to one starved worker |

**More workers made it slower.** Each sent the steps of 16 chains, and the leader holds 128 MiB. With eight it turned away 116 steps a second, and took 62. A chain then fetched and sealed everything again, so the leader received 329 MB/s to log 45. Each worker now has an outbox (`ingest/outbox`), whose window is what it committed in the last second, and at most its share of the leader's room. Nothing was turned away after that. A least window of 4 MiB failed in the unit test, with eight workers at 10 MiB/s, so it is 2. At first the chains took plain turns, so a new advertisement of a few thousand hashes waited for a step of every backlog: 7.5 s in a test with 12 of them at 4 MiB/s. They now get equal bytes, which makes that under 2 s.

**With two, the leader's link was full.** It sent 273 MB/s, and so did a bare program between the same machines. Two copies went to the other members, and a third of three copies to the nodes. Nodes now leave the leader when their feeds are large, and its link carried 206 MB/s for an eighth more entries. This was not run apart from the outbox, but without it the link would have allowed 3.3 million. A node leaves at most once in 30 s, since one that only the leader can feed would otherwise wait for a timeout after every feed.

**A long chain waited for its publisher 60% of the time, with 5 to 8 requests under way of the 32 allowed.** Chunks link to each other, so an advertisement of a million hashes takes 61 round trips. Meanwhile the 31 after it were complete, and filled the window. They no longer count, within the same memory.

**What stands in the way now** is that a round is serial. It moves 41 MB, half of what may be unpublished. By the link's speed two members need 0.22 s to send its three copies, and the slowest node's write and the prepare take the other 0.2. The median node is idle for three quarters of the time. With 48 groups or more the bound is twice as large, which by that arithmetic gives 4.7 million, against the 5.0 of the leader's link. So we left it: **a load needs two workers, and is capped by the leader's link divided by the other members.** On 10 Gbit/s that is 23 million entries a second with three members, where the leader's one loop would be the limit first, at about 10.

One run was void. Our script began it while some machines still ran the last cluster, and the new catalog rightly refused their nodes.
