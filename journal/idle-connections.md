# Idle connections have no goroutine

## The problem

With 10,000 apps connected, a garbage collection cost a node 105 to 225 ms of CPU, against 8 without them. A one-core node at 20,000 lookups a second had a p99 of 29 to 303 ms, and 5 to 10 with the collector off.

All figures here are from a virtual machine (AMD EPYC) whose other cores were overloaded, over loopback. Its speed changed by a fifth between runs. So a *race* runs two builds at once, as the two fronts and the odd and even nodes of one cluster: `lookup-apps --idle --rate 24000` on 3 cores, with 2^23 hashes in 500,000 contexts. Races repeat within about 2%.

## What a connection left the collector

A bare `web.Server` with 5,000 idle TLS connections, collected on one core with cold caches. Cells are for each connection.

| | Objects | Heap, bytes | Of that, scanned | Stack | µs in a collection |
|---|---|---|---|---|---|
| HTTP/1.1, before | 40 | 10,755 | 4,889 | 8,185 | 11.4 |
| **Now** | 21 | 8,834 | 3,231 | 0 | 2.5 |
| HTTP/2, before | 81 | 13,379 | 6,448 | 8,199 | 18.1 |
| Without its goroutine | 60 | 12,572 | 5,740 | 0 | 7.7 |
| **And without a framer or a decoder** | 24 | 10,781 | 3,630 | 0 | 2.8 |

17 of the objects that are left are `crypto/tls`'s: keys, secrets, and two buffers that the handshake has grown. It also allocates 24 bytes whenever it reads, which is twice for a request and all that the server allocates. Only sealing the records ourselves would change either, and we leave TLS to the library.

## Libraries

gnet reads the sockets itself, so the queue would lose the kernel's time of arrival. We did not run it. nbio can report readiness alone. Bare servers on one core, with 3,500 connections and 15,000 requests a second, in turn. Cells are µs a request, of one run.

| | 200 bytes | 7,500 from 32 records | 7,500 and 0.7 disk reads | The last one's median and p99, ms |
|---|---|---|---|---|
| A goroutine for each connection | 21.6 | 25.8 | 37.0 | 0.14, 0.6 |
| nbio 1.6.8 | 31.9 | 36.7 | 44.4 | 0.55, 6.0 |
| **An epoll set inside Go's poller** | 20.5 | 24.5 | 35.7 | 0.14, 2.4 |
| A bare loop that seals its own records, with no Go scheduler | 16.0 | 20.5 | 30.2 | 0.13, 0.9 |
| The same in rounds of 1 ms | 15.4 | 18.8 | 23.7 | 1.6, 2.7 |

nbio costs more than goroutines do. It waits in `epoll_wait` as an ordinary system call, which wakes the runtime's monitor, and keeps the processor from the disk's goroutine until that notices. So the poller is our own, in `platform/socket`.

## One server, not two

[The earlier loops](event-loops.md) had a parser of their own for usual requests, and handed the rest to another server. Parsers that never block would have meant rewriting all three protocols as state machines.

Instead the loop runs the same blocking code. Only the first read of a request does not wait. When anything else must wait, such as for the rest of a request, for a turn or for the last answer, **the connection keeps the goroutine and the loop goes on in a new one.** That goroutine ends when its connection is next idle. Off Linux, and for the tests' connections in memory, the first read waits too, and nothing else differs.

| Question | Chosen | Why |
|---|---|---|
| Who owns the descriptor? | We take a copy, and close Go's. | Otherwise each arrival still wakes a thread in Go's poller. One mutex covers each call and the close, so no call reaches a reused number. |
| A set for each core? | One set. One loop watches, and wakes another when it finds 64 events or has worked for 1 ms. | Earlier, two loops for five processors took 6% less than five. |
| How does a read know that it has all? | It did not fill its buffer. | That saves the read that only finds nothing. It is untrue after a FIN or urgent data, which events tell of. |
| When do jobs run? | After the round's reads, in one pass. | A reading of the store serves only lookups that were received before it began. |
| A loop that waits for a lock | Another takes over within 10 ms. | A connection's lock is held while a huge answer is encrypted. Trying each lock first would have spread over three packages. |

## What each part gained

| Race | Fronts' CPU | Nodes' | |
|---|---|---|---|
| The loops, against goroutines | 0.90, 0.90 | 0.95, 0.95 | Kept |
| HTTP/2 with lent framers, a packed table and a reused stream | 0.98 | | Kept, for the collector |
| Rests of 1 ms, against none | 0.99 | 0.99 | No gain here, where the cores are full and rounds form by themselves. Kept for cold nodes, by the last rows of the table above. |
| A POST's last answer is sent at once, and not at the end of the pass | 0.97, 0.97 | | Kept. One set of buffers stays in the cache. |
| Prefetch instructions for the connection and the records | 0.94, 0.95; as landed, 0.96 | | Kept. Each alone showed nothing, in one race: 1.00 and 1.02. |
| And for TLS's keys, found by reflection | 0.99 | | Dropped |

## Where `lookup-apps` stands

**Twice f9691e9 is missed.** With all servers on 3 cores and the generator on 3, during ingestion, searches in turn held 13,700 and 14,600 a second with f9691e9, and 18,000 and 24,000 with 1237b4f. That build has other work on the read path too. One search with browsers held 12,900, although at 16,000 a second they then cost a front 63 µs against the apps' 60 and 65, at a p99 of 19 ms. So these searches mostly show the machine's luck. They were lost with 2.3 to 2.6 of the cores busy, to the run queue of 19 processes.

On 6 cores at 64,000 a second, with a generator that was short of CPU, fronts took 45 and 46 µs a lookup against 57 and 55, and for browsers 46 against 60. But nodes took 19 against 15 for apps, which the races above do not explain.

A front with one core of its own, kept full by 400 requests on 5,000 connections, answered 31,600 a second against 27,100. With three, the nodes and the load set the rate at about 50,000, and it took 33 µs for each against 48. So its cost no longer grows from one core to three.

Each node's answers were finished on that stream's one goroutine, which is two thirds of the work. So before a single node, a front of three cores used 1.1 of them, and answered 25,000, 26,000 and 29,000 a second. Now that other cores take a long frame's answers, it gave 31,000, 32,000 and 42,000 in turn with those, and the node and the load set the rate. Gateways' answers stay where they are: each costs little, and split up they would share fewer frames.

A front's 50 µs on the shared cores, with the loops and before the last three changes:

| | µs | What is left |
|---|---|---|
| Sending the answer. On loopback that runs the reader's side of TCP, and wakes it. | 15 | Nothing |
| Finding and copying 32 records | 10 | A flat table by generation might save 2. |
| Messages to and from nodes | 6 | Falls as the rate rises |
| Polling, reading and decrypting | 5 | Little |
| Encrypting | 3 | Nothing |
| Parsing, the queue and the router | 6 | Perhaps 2 |
| Go's scheduler, and the rest | 5 | |

The bare server above takes 24.5 µs with `crypto/tls` on a core of its own, and the front 30.6. So **a front is within a quarter of its floor,** and no work on it alone can double the rate. What is left is smaller answers, and the tail on shared cores.

Later runs, in turn on 3 cores of a busy machine, with 2^22 hashes in 250,000 contexts. The new builds also raise their priority.

| | f9691e9 | 8eb29ebf for the searches, and 672f6058 |
|---|---|---|
| Apps held a second per core | 3,670; 2,920; 4,510 | 7,790; 4,510; 8,720 |
| Browsers | | 9,260; 8,720; 7,340 |
| At 28,000 a second: fronts' µs | 58; 58; 58 | 53; 53; 47 |
| Nodes' µs | 22; 23; 24 | 27; 27; 23 |
| p99, ms | 250; 184; over 1% not answered | 48; 56; 34 |

The medians of the searches differ by 2.1 times, and the pairs by 2.1, 1.5 and 1.9. **That gain is in the tail, and not in the CPU,** so an idle machine will probably show less. On 6 idle cores, a build from before the priority had a p99 of at most 24 ms at 64,000 a second, and 41 to 76 at 80,000. Its fronts took 51 µs, its nodes 14 and ingestion 6, so the cores allow about 14,000 a second each. By `perf`, 22 of a front's 47 µs are the kernel's, 4.5 encryption and 8 the records.

## Trying to break the loops

A second reader went through the code, and ran HTTP/2 with resets and changing header tables, WebSocket pings inside messages, TLS key updates inside requests, h2spec (144 passed, 1 skipped) and f9691e9's clients. None got a wrong answer. Two things could silence a listener.

**Short floods.** A connection took a turn in the queue only after half a millisecond of reading without a pause. Bursts of 31 pings stay under that. With 8,000 such connections from one address, another address's lookups took 2 s, since epoll's order knows no addresses.

| Option | |
|---|---|
| Carry a connection's time over from read to read | Not built. Thousands can still spend their allowance at one instant, and the kernel's preemptions would count against honest ones. |
| Keep that account for each address | Not built. All readers behind the flooder's address would need goroutines. |
| **Shrink the allowance while bytes have waited over 5 ms** | A median of 16 ms, and 530 at worst, as the flood began. Frames that bring a job are exempt, since the queue charges for those. |

**A hung disk.** `io_submit` ran on the loop, and waits on a file system that lacks `RWF_NOWAIT` once its queue is full. More loops would not have helped, since each would have hung in turn. Such reads are now submitted from the disk's threads, and ext4 is asked to keep a file's extents in memory. Only the former has a test.

## Wrong turns

- We expected the loops to halve a front's cost. Goroutines were a tenth of it.
- The first poller started with the server, and hung every test that uses `testing/synctest`, where a wait for a real descriptor stops the clock. It now starts with the first socket.
- The WebSocket library resets the reader that it is given, so streams lost the bytes of their first read. On real sockets the lab still reported no failure, and we nearly took that run's figures. The tests in memory caught it.
