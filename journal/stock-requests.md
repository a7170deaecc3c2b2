# Making the stock IPNI requests cheaper

**Superseded** by [one-queue](one-queue.md) and [one-server](one-server.md). The loop is gone.

## The problem

`lookup-ipni` held 7,522 lookups a second per core, at 120 µs of server CPU each. A lookup is about two HTTP requests, one to a message, and fasthttp's floor is 9 µs a request. We aimed at 15,000.

The nodes are the limit. Ingestion in this format takes 0.8 to 0.9 of the 6 cores (catalog 0.3, workers 0.25, sifting on the nodes 0.3), and the generator had cores to spare. The tail is only how overload shows: a hash with many contexts is as many requests in a row, so the lookups at p99 wait in the node's queue many times.

Three nodes' profiles, on 3 busy cores with 8 million hashes. Each is of one 10 s run, and the last two were overloaded.

| Share of the nodes' CPU | At first (3251684) | No exchange (6a2db59) | Beside fasthttp's loop (5036e0c) |
|---|---|---|---|
| `write` | 24% | 30% | 34% |
| `read` | 8% | 10% | 8% |
| Finding and encoding the answer | 23% | 15% | 16% |
| Asking the kernel how long the request waited | 2% | 2% | 5% |
| The rest of HTTP | 13% | 19% | 12% |
| Go's scheduler | 12% | 6% | 5% |
| Ingestion | 14% | 16% | 17% |

A `write` took 10 to 11 µs. On loopback it runs the receiver's TCP too and wakes the receiver's thread, and with thousands of sockets on other cores little of that is in the cache. So the kernel alone takes about 15 µs a request here, more than the whole floor, and no design of ours avoids it: the stock reader decides how many messages there are.

## What we did

1. **No exchange for a lone lookup.** Each request had built a frame, parsed it and copied the entries out.
2. **A loop beside fasthttp's** (`express.go`). While fasthttp waits for a connection's next request, our `Read` answers those that are one whole plain GET and that the replica can answer at once. It uses fasthttp's own header parser. All else, with every refusal and wait, goes to fasthttp untouched, and so does one request every 5 s, which renews the deadlines.
3. **No read that fails.** Go reads before it waits, and between requests that read always fails. Inside one `RawConn.Read` we could wait first. That was wrong: it missed a stream's end that came with a request. The failing read is back, and the figures here were taken without it.
4. **`TCP_INFO` only when needed.** A request cannot have waited longer than since the one before it.
5. **Raw system calls** (4bdff9d). Our reading of why they help: the processes share their cores, so the kernel often pauses a thread inside `write`, and Go then takes its processor away and wakes another thread.

| On a quiet machine, 6 server cores | Held per core, 50 million hashes |
|---|---|
| Before, 30 s runs | 7,522 |
| With 1 to 3 (0912271), 10 s runs | 11,016 |
| The same, workers at nice 10 | 11,658 |
| With 1 to 5 (1a9096a), 10 s runs | 10,716 |

Each is one search, and the three machines were separate instances of one kind. On the last, the same ingestion cost a sixth more than on the second, and the load's final merges were cut short. **So the aim of 15,000 is missed by over a quarter, and the gain of steps 4 and 5 is shown only by the shorter runs below.** Runs of 10 s also hold a little more easily than runs of 30 s. At 10,716 a lookup costs the servers 82 µs.

| 84,000 lookups a second (14,000 per core), 20 million hashes, one 10 s run each | Generator's cores | Median | Seconds with a p99 over 40 ms |
|---|---|---|---|
| With 1 to 4 | 26 | 184 ms | 10 |
| With 1 to 4 | 10 | 1.2 ms | 5 |
| With 1 to 5 | 26 | 1.4 ms | 3 |
| With 1 to 5, workers at nice 10 | 10 | 0.9 ms | 1 |
| With 1 to 4, `GOMAXPROCS=2` on nodes | 26 | 11.5 ms | 7 |
| With 1 to 5, `GOMAXPROCS=2` on nodes | 26 | 4.1 ms | 6 |

In a run with 1 to 4 at that rate, 56% of the samples on the servers' cores were in the kernel, 6 points of them idle. No function of ours had over 2.3%.

## What failed, and wrong guesses

- **Fewer threads.** Three nodes with six processors each on six cores looked wasteful. Two each did use less CPU (4.4 cores against 4.9), and had seconds of refusals.
- **Workers at a lower priority** gained one step of the search, which is within its precision. It would also starve ingestion on any machine that other work keeps busy, so we left it out. [Replay](replay.md#holding-the-rate) later needed it.
- **The first step seemed to gain nothing.** The CPU per lookup stayed at 87 µs, because both runs were saturated and the figure divides by lookups offered. Only held rates and refusals showed the gain.
- **Wrapping every connection** cost native responses a second system call: fasthttp uses `writev` only on a bare `*net.TCPConn`. A profile of `lookup` showed it. Only clusters of format `ipni` wrap now.
- **An idle generator slows the server**, as the table's first two rows suggest, presumably since each answer must wake a sleeping core. We left the generator as it was.

We did not build an epoll loop of our own. It could share one reading and one prefetch among many requests, for an estimated fifth less, but it would block on a cold disk and need its own buffering of slow readers.
