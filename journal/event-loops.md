# Event loops for apps

**Superseded** by [one-queue](one-queue.md) and [one-server](one-server.md). The loops are gone. Huge pages stay.

## The problem

`lookup-apps` held 3,500 lookups a second per core against a target of 20,000. A front took 116 to 148 µs for each, and [its profile was flat](fronts.md).

## What the machine allows

A bare TLS server, kept out of the repository, sent 7.3 kB to 5,000 connections on two cores at 40,000 requests a second. Except in the first row, a stand-in for six nodes held each request for up to 4 ms. The host was busy: a dependent read of memory took 456 ns, or 211 ns with huge pages. Cells are µs a request, in the last 2 s of two runs.

| Server | | |
|---|---|---|
| fasthttp, answering at once | 29 | 39 |
| fasthttp, with the handler waiting for the node, as the front was | 48 | 41 |
| A goroutine for each connection, with no HTTP server and no deadlines | 27 | 34 |
| The same, with the answer written by whoever received it | 31 | 31 |
| An epoll loop for each core, woken by each request | 27 | 30 |
| **The same, asleep for 1 ms between rounds** | 22 | 23 |

So on this host a core that does nothing else answers about 45,000 a second, and the target's 50 µs leave 27 for the records, the nodes and all of ingestion.

## What was built

64900ca parks a connection that brings lone lookups. We did not try gnet or nbio. As we know them, they wait in `epoll_wait` on threads of their own, which keeps a processor from the mesh's goroutines, and they would have to serve every request. Our poller is an epoll set inside Go's own, and fasthttp still serves everything unusual, so a loop needs no chunking, no `100 Continue` and no partial frames.

- The set is armed for one event at a time. Otherwise every request wakes a thread in Go's poller, also while the loop sleeps.
- A loop with a backlog yields through Go's poller. `runtime.Gosched` would leave nodes' replies unread for up to 10 ms.
- A node's own lookups run on the loop too, unless its store is reading from the disk. Only the entries' files are asked. A front whose records are in neither its memory nor the page cache would wait for them on the loop.
- The first version lost one connection in each run. A socket that has been parked comes back as an `os.File`, whose timeout is not a `net.Error`, and `crypto/tls` took it for fatal.

## Measuring on a noisy host

Runs of one build differed by 30%. So each race below ran the two variants **at the same time,** as the two fronts of one cluster with 2^24 hashes in a million contexts, at 25,000 lookups a second on five cores. With both alike, their CPU times were within 1%.

| Variant | CPU against the other front | |
|---|---|---|
| Loops against goroutines | 0.80, 0.80 | Kept. Nearly all of the gain is in user space: 52 µs against 72. |
| Huge pages, by collapsing the heap every second | 0.92 | A collapse took up to 0.6 s. |
| Huge pages, by advising a gigabyte of heap before its first use | 0.92 | Kept. An earlier look, in separate runs, had shown no gain. |
| Two loops for five processors | 0.94 | Not built: loops would have to grow with the load, and at the held rate a front needs most of them. |
| Rounds of 2 ms | 0.99 | |
| Sealed requests on the loops too, at 4,500 a second | 0.94, 0.99 | Dropped. A relay's connections are few and warm. |

We had expected the bare servers' factor of two. It was a fifth, because the goroutines were the smaller part.

With 12 nodes on five or six cores, one thread for each node took their CPU from 107 to 88 µs a lookup, from 77 to 76, from 71 to 62, and from 43 to 31, in four pairs of separate runs. `hushdex up` and the lab now do that.

## What kept the rate from being held

At 70% of the cores, some seconds had a p99 of 100 to 300 ms. We suspected the front's collector. A timeline of all cores showed the servers going *idle* while the lab marked its heap for 250 ms, mostly in assists by its 10,000 goroutines. The lab's apps now have a goroutine only during a lookup. That did not clearly lower their 75 to 120 µs.

## Where it stands

On a machine with nothing else on it, with 2^24 hashes, six server cores and single runs of 6 s, the search held 39,300 a second, and 43,000 with one thread for each node and three for each front. That was before huge pages. Three other settings ended at 18,500 to 22,000, after losing a probe of 2 s at 24,000, just after the start. Three nodes without fronts held 60,800.

At 43,000 the cores were 84% busy: 80 µs in the front, 31 in the nodes and 8 in the catalog and workers. **That is 7,200 per core, and the target is missed by a factor of 2.8.** A front's 92 µs on the busy host, at 25,000 a second:

| | µs |
|---|---|
| Encrypting and writing the answer. On loopback the write also runs the reader's side of TCP, and wakes it. | 28 |
| Finding and copying 33 records | 19 |
| Messages to and from nodes, which a higher rate shares out further | 15 |
| Go's scheduler | 11 |
| Polling, reading and decrypting the request | 9 |
| Parsing, admission, routing and the rest | 10 |

Nearly all of it is cache misses: a connection is used every 0.2 s, and the records are 200 MB. The answer cannot shrink under protocol 1. Each of its 33 entries takes 38 bytes, and the rest is sealed records, which a reader that holds nothing needs and which do not compress.

Still untried: a flat table of records at the front, for perhaps 5 µs, and spacing messages by 8 ms while a front is short of CPU, for perhaps 10 in all.
