# What a lookup costs the generator

Beside a node with 16 cores and its cluster's 2, the generator has 14 of 32. For 500,000 lookups a second of the mix on cores that are at most 95% busy, it may take **26.6 µs** for each.

## The profile and the floor

The shares are from 400,000 a second on an AMD EPYC, at 24.7 µs, after the first three changes below. The floor is an estimate.

| Part | µs a lookup of the mix | Floor | Of what |
|---|---|---|---|
| The apps' fifth: sockets, TLS and HTTP | 8.1 | 3.5 | A write and a read of 7.5 kB on loopback, and its decryption |
| Finding and opening records | 5.7 | 2 | A key schedule for each new context, and misses of the cache |
| The gateways' sending and reading | About 5 | 1.2 | A kB of TLS, and a share of a batch's system calls |
| Go's scheduler | 2.5 | 0.3 | |
| The checker | 1.8 | 0.5 | Four misses |
| The rest | About 1.6 | 0.3 | |
| | 24.7 | 7.8 | |

## Each change

Each was run three times in turn with the one before, against ab2859b0 and without ingestion, on 2 cores of a busy Xeon. Figures are µs of the generator's CPU a lookup: the median, and the range.

| Change | Load | Before | After | Gain |
|---|---|---|---|---|
| Huge pages for the heap (83012e56) | The mix at 40,000, with 4 gateways | 31.8 (29.1 to 33.0) | 29.9 (29.3 to 30.7) | 1.9 |
| The checker: a table of stretches, prefetches and no garbage (5e555892) | The same | 29.9 | 29.6 (28.3 to 29.6) | 0.3, and 0.6 kB of garbage |
| Gateways gather (447d704e) | The same | 29.6 | 28.5 (27.9 to 28.5) | 1.1 |
| Apps open a provider's record once (0c1bbde5) | Apps at 12,000 | 60.0 (55.2 to 61.7) | 57.5 (57.2 to 59.2) | 2.5, or 0.5 in the mix, and 1.4 kB |
| Apps use package socket's system calls (2b81801e) | The same | 57.5 | 55.3 (54.3 to 55.7) | 2.2, or 0.4 in the mix |
| Padding is checked many bytes at a time (b4258c93) | Relayed apps at 3,000 | 240 (237 to 240) | 219 (216 to 224) | 21 |
| A relayed frame's buffer is sized at once | Relayed gateways at 2,500 | 305 (303 to 325) | 302 (273 to 307) | 16 kB of 79 |

The ranges of the first, second, fourth and last overlap. Most relayed runs were void, which bears on their latency more than on their CPU. **Only the last two gains are in the real client,** for answers through a relay. The others are the lab's alone.

**Gathering changes what servers see.** `hushdex gateway` serves its callers in rounds of a millisecond once it has 2,000 a second and enough connections, and a round's lookups share requests. The lab's gateways now do so from that rate, which is 80,000 a second of the mix. Below it nothing has changed, so `lookup-cold` gains nothing. Above it, compare only runs of one lab.

**Memory is touched before a run.** On a fresh virtual machine, the first run at 400,000 a second had 3 to 5 cores stolen, and a later process soon had none. We blame the first touch of each page. That order also spoiled our only comparison of the old generator with the new at this rate: the old one went first, and all its steps were void. A lookup leaves 1.9 kB, so 20 s at 500,000 a second would overflow an eighth of 128 GiB. The room now grows to a third. Theft still came in spells afterwards, so the gain is not shown.

## The result

`bench lookup --app-share 0.2 --server-cores 0-17 --hashes 33554432 --near 500000 --duration 10s` **held 500,000 a second** on three cached nodes, with every answer checked. The generator took 25.0 µs, and its 14 cores were 94% busy in the worst second, with up to 7% stolen. The attempt before it was void, at 95.1%. So there is no room to spare, and it is one run.

**Against one node it is not shown,** since no node holds that. Beside a cold one the generator took 31 and 33 µs at about 300,000 a second, on 9.5 and 9.8 cores. Its cost falls as the rate rises: from 300,000 to 400,000 beside a cached node, each further lookup took 17 µs.

Through a relay it takes 250 to 300 µs. With the relay it used at most 52% of 26 cores at the servers' limit, so on 32 cores those benchmarks measure the servers, up to about 10,000 a second per core. On a small machine they say that they do not.

## Not built

| Option | Estimate | Why not |
|---|---|---|
| Apps on `socket.Poller`, with no goroutine for a lookup | 2 µs of the mix | Its connections have no deadlines, so apps would need timers of their own. It is the next step. |
| Apps that seal before the run | 120 µs relayed | Gateways could not, and a faster X25519 would serve real readers too. |
| One copy of the records for all gateways | 1 µs | Each must follow the index itself. |

A relayed gateway without the records left 63 kB of garbage for each lookup in the run above, before the last change. At 60,000 a second, even a quarter less fills the room in 15 s, and the collection may then void the step. Give `--duration 10s` there.
