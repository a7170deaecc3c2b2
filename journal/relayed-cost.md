# What a relayed lookup costs

## The problem

5,000 relayed lookups a second per core is 200 µs each, for everything. The first run of `lookup-relayed` spent 295 µs in the front alone.

All runs here are `--quick --idle --rate 2000 --nodes 3 --fronts 1 --apps 1000`, with every server on one core and the readers and the relay on another. The machine's load was about 110 on 32 cores, and the same microbenchmark took 39 µs when it was quiet and 67 to 81 µs then. So only the ratios carry over. At this rate almost nothing shares a message to a node, either.

## What was tried

| Front's CPU for a lookup, µs, in alternating runs | 1 | 2 | 3 |
|---|---|---|---|
| HTTP/2 from the relay (dbf7d73) | 308 | 281 | 288 |
| HTTP/1.1 | 294 | 253 | 240 |

| A later series | 1 | 2 | 3 |
|---|---|---|---|
| HTTP/2 | 340 | 343 | 259 |
| HTTP/1.1 with paced handshakes, and CIRCL's X25519 | 233 | 230 | 228 |
| And one write for a response (ddffd41) | 208 | 229 | 203 |

**HTTP/1.1** goes to fasthttp in the front, and HTTP/2 to net/http. But plain HTTP/1.1 collapsed in two runs of four: in the one that we looked at, nothing was answered in time for the first two seconds. Our reading is that a late front leaves every connection busy, so the relay opens one for each new request, and the handshakes make the front later still. A cap on connections would stop that, but would let a few hundred readers that do not read hold them all, and would limit a distant relay's rate. So connections are unbounded and handshakes go four at a time. A waiting request takes any connection that comes free. None of the seven runs since has collapsed.

**X25519** was a quarter of the front's time. `crypto/hpke` takes any `ecdh.KeyExchanger`, so the gateway's side uses CIRCL's assembly. `BenchmarkGateway`, alternating: 81, 67 and 71 µs before, and 47, 54 and 44 after. Readers keep the standard library's.

**Two writes.** A response padded to 16 KiB is just over one TLS record, and `crypto/tls` makes a system call for each record. Padding to a little less would have fixed that, but only for this one size. Gathering the records of one write under TLS serves large frames too.

## What is left

System calls are 21% of the front's profile, X25519 19%, the lookup itself 15%, and HKDF and its allocations, mostly inside `crypto/hpke`, about 8%. We saw nothing else worth its code.

A search in this one-core set-up, at a load of 160, held 1,126 a second for 10 s, and 2,828 for 2 s. Nine processes share that core, so it says little about the target, which needs the full run on a quiet machine.

## Where the rest of 1,000 per core went

Six cores at 1,013 per core are 990 µs a lookup, and X25519 is under a tenth of that. With 2^24 hashes on a machine of its own, a later build held 7,800 a second, or 1,300 per core:

| | µs |
|---|---|
| Idle cores. The next rate was lost with a p99 of 57 ms, perhaps to the relay's collector, which marks for 60 to 150 ms every ten seconds. | 260 |
| Nodes. This is ingestion and messages, whose cost hardly depends on the rate: at 39,000 a second they take 43. | 177 |
| Catalog and workers, likewise | 57 |
| Front: X25519 | 69 |
| Front: the rest of opening, in `crypto/hpke` | 33 |
| Front: sealing the response | 18 |
| Front: the lookup | 44 |
| Front: system calls, with a write of 16 kB | 56 |
| Front: the scheduler, the mesh, TLS and HTTP | 102 |

So the front alone is over the target's 200 µs on this host, and the three rows of cryptography are 120 of them. [Event loops](event-loops.md) gained 1 to 6% here.
