# What a relayed lookup costs

**Partly superseded:** the servers of the front and the relay, by [one-server](one-server.md); the cryptography, by [x25519-in-lanes](x25519-in-lanes.md).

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

## A second look at the cryptography

On a busy EPYC, three runs each, in µs:

| | | Kept |
|---|---|---|
| All that a front does, `BenchmarkGateway` | 67, 47, 60 | |
| X25519 in CIRCL, and in the standard library | 28, 28, 35 and 43, 45, 53 | CIRCL, as before |
| Opening with `crypto/hpke` over CIRCL's X25519, and with CIRCL's HPKE | 42, 44, 52 and 52, 40, 53 | The first, as before |
| Padding and sealing the response | 8, 10, 11 | |
| All of it with the key schedule written out over `sha256.Sum256` | 50, 43, 48, with 9 allocations for 143 | No |
| A reader's sealing with `crypto/hpke`, and with CIRCL's HPKE | 126, 100, 124 and 63, 60, 79 | CIRCL |

In the profile X25519 is 63%, AES-GCM over the padding 6%, and nearly all the rest is HKDF and what it allocates. Neither library lets a caller supply or reuse the HMAC. Writing the key schedule ourselves would save about 11 µs, which is 3 to 7% of a relayed lookup, for a private copy of HPKE. So the front's cryptography is as it was, and the target has to come from its HTTP and its system calls.

## The relay's own cost

A stand-in index, TLS on both hops, 1,000 connections of HTTP/1.1 and 1,000 lookups a second. Runs in turn differed by more than any change, and once ranked them backwards. So each pair of builds ran at the same time on one core, three times.

| Change | Before, µs a lookup | After |
|---|---|---|
| [Whole responses, and watching kept connections](relay-leaks.md) | 325, 306, 336 | 356, 331, 358 |
| Full TLS records from the start | 339, 320, 328 | 326, 319, 301 |
| No handshake for a request that has got another connection meanwhile | 285, 318, 370 | 276, 312, 334 |
| One `httptrace` hook instead of two, which net/http joins by reflection. That also took 15 MB off the peak memory. | 334, 302, 324 | 299, 286, 288 |
| All four, against 1f2b03a | 286, 289, 288 | 250, 280, 274 |
| A sketch with fasthttp towards the index, not kept | 344, 281, 329 | 295, 250, 289 |

The sketch had no proxies, no paced handshakes and no bound on a response, and could not tell whether a request had left. System calls are 42% of what remains, and the two writes of each response are half of those.
