# The mesh

**Partly superseded:** the writing of large messages, by [loading-limits](loading-limits.md).

**Problem.** The catalog and the nodes are state machines that send messages which may be lost. They need a transport that never blocks them, proves each peer's role, keeps a lease from waiting behind a 32 MiB slice, and recovers within seconds of a partition healing.

**Chosen.** Length-framed messages over mutual TLS, on one TCP connection for each address and lane. gRPC was not built: its streams share a connection, so a lost bulk packet would delay a lease, and nothing here needs calls.

Figures are CPU time of both ends together, over loopback, on a shared AMD EPYC machine with a load average near 60. Expect less on a quiet one.

## Writing

`BenchmarkSend` on one core, three runs of each, with 32 messages in flight:

| | 400-byte message | 1 MiB message |
|---|---|---|
| A 16 KiB buffer above TLS, so one system call for each record (kept) | 1.3 to 1.8 µs | 1.6 to 1.7 ms |
| A 256 KiB buffer under TLS as well | 1.3 to 1.8 µs | 1.5 to 1.8 ms |

I expected 16 times fewer writes to help bulk traffic. They made no measurable difference, and the buffer would cost a leader of 1,000 nodes 500 MiB. The second row was a six-line patch, never committed.

## Noticing a dead connection

TCP alone retransmits for minutes, with a back-off that outlasts the partition. `TCP_USER_TIMEOUT` would bound that, but a frozen process's kernel goes on acknowledging, and so does a proxy. So each end sends an empty frame after 500 ms without writing, and hangs up after 2 s without a byte. The deadline is on the socket under TLS, so a large message on a slow link counts as life. Through a proxy that swallows traffic, `TestABlackHoleIsNoticedAndRedialled` gets a message through on a new connection after 2.06 s.

Heartbeats cost more than I had guessed (0.1 core). With 1,000 peers on two lanes each:

| | |
|---|---|
| Connecting all 2,000 | 1.4 s on four cores; 1.7 ms of CPU each |
| Keeping them idle | 0.45 core, or 0.22 ms a second each |
| Heap and stacks | 182 MiB |

So 8 s of idling cost as much as connecting again, and the idle time-out went from 60 s to 15 s.

That was not enough for [a large cluster](scale.md), where each node came to have dozens of idle connections. Since b2bce75 a sign of life is owed only for a message: whoever gets one writes something within 750 ms, and goes on doing so while it is still reading or handling it. Whoever sent one hangs up after 2 s without a byte. The price is that a dead connection is noticed only when it is used, so it can swallow one more message. The idle time-out stays at 15 s to bound that.

## Credentials

One for each role, not for each process: adding a machine is then a copy, and the authority's key need not exist. The price is that a node can pose as another node, and that nothing can be revoked short of replacing the set. Certificates are valid from 1950 to 9999, because a stepped clock must not split the cluster.

The table of which roles speak which protocol is in the mesh, and is applied to the receiver as well as the sender. A check in each handler would miss one case: a node that takes over a catalog member's address has a valid certificate, and workers would send it plaintext records.

## Testing privacy through it

A packet capture shows only ciphertext, so a scan of one would pass whatever was sent. The test puts a proxy with the cluster's credentials before every mesh listener. To prove that it decrypts, the same scan must find provider IDs between workers and the catalog.
