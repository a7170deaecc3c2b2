# Sealed lookups on streams

## The problem

Only a relay hides who asked, and it was too dear for gateways, which send four fifths of the lookups. Each was a POST on both hops, with 16 KiB of whole records, because a request that states its copy's mark would tag its reader.

## One seal, two carriers

A trial had shown that each lookup needs a key of its own. Tickets let the issuer chain a reader's lookups, one key for 16 lookups joined 87 to 100% of a gateway's traffic in simulation, and blind tokens cost more than X25519.

That trial had a sealed form of its own, with 24 bytes inside. We kept Binary HTTP and the labels of RFC 9458, for 40 bytes more. So the stream is only a carrier, and named answers and updates work through any relay, f9691e9's too. A front takes the stream at the old path with a subprotocol, so balancers need no change, and an old front declines by not confirming it.

A generic proxy passes a WebSocket on, and the index would then have one reader's lookups on one connection. No header can prove that the relay answered, since the proxy passes those on too. The TLS channel binding can. A scheme such as `wss://` would also have done, but would have left the fast path off by default.

## Naming records without a mark

The front names what has not changed from its version of 10 s ago to its present one, and states that span with the last position of each epoch.

We first thought that a lower bound was enough, since a copy from before the lookup cannot be ahead of the answer. After a rollback it can: it then has positions that the log never had. `TestEveryVersionInASpanGivesTheTruth` offers such copies.

A gateway never goes back to whole answers, so each way in which its copy can miss the span is a way to fail. What we could spare it, we did on the index's side, where it is the same for all readers:

| Cause | What the front does |
|---|---|
| It has just started, and its span is too short | Names nothing for 2.5 s |
| All copies are being downloaded again after a restart | Names nothing while it sends pages, in its first 15 minutes. Without that limit, any reader could make all answers whole for ever. |
| It is cut off from the catalog, and its records stand still. We had missed this, and half of a gateway's lookups failed. | Names nothing, and refuses updates |
| Another reader floods the relay's share with pages | Gives copies that only follow changes a share of their own |

### A copy that is too large

At first a gateway dropped a copy that had grown past seven eighths of its memory, and asked for whole answers again. But the index tells gateways' updates apart, and a gateway cannot tell padding from sealed records. One padded update thus moved one chosen gateway to protocol 1 for good, as `TestOverfillingAGatewaysCopyChangesNothingThatItSends` showed. It now keeps its oldest records, asks as before, and fails the lookups that need the others. The price is a restart once the records have honestly grown by a third or more.

The first download could still be stalled or padded, [until we took the second of these options](bugs/stalled-download-marks-a-gateway.md):

| Option | Why not |
|---|---|
| Use protocol 5 from the first lookup | A gateway would answer nothing during a download of minutes, and never where the records do not fit, as 5 GB do not on a laptop. Release f9691e9's worked there. |
| Keep no copy behind a relay unless asked, and then do that | It closes the leak, but by default every gateway would take eight times the bytes. |

## Retries

The clients had put off retries by the lag of their link, less the index's time as the relay reported it ([bug-retries-link-lookups](bugs/retries-link-lookups.md), last in f3a290d). The index could forge that report through another relay, and could still cause a real lag.

| Option | Why not, or why |
|---|---|
| Authenticate the header | Browsers cannot, and the real lag remains. |
| The reader sends spare sealings in advance | It doubles a reader's CPU. |
| **On a stream, the relay repeats the same bytes** | It is not behind the reader's link. A burst of 20 at 128 kbit/s is 20 requests. |
| **A POST is repeated each second, by its own clock** | RFC 9458 forbids the relay to. The same burst is up to 80 requests, where it was 40. All 20 were still found at 400 and 128 kbit/s, by `find`, a gateway, Node and Helia. |

Three more leaks of that kind turned up:

- Lag still extends timeouts, and another relay may pass on a hang-up. So POSTs now outlast a timeout, to a fixed time.
- Large answers made the relay evict a stream, and its reader then sealed all its lookups anew. It now repeats nothing if the relay says that it is evicting.
- A gateway's updates have its mark, and came a second after the last had crossed its link. They now have a stream of their own, and random pauses.

A POST whose answer is late or lost must still be repeated, so a reader of POSTs can still be tested. That is a known issue.

## A random delay at the relay

An operator that knows a reader's times to the relay's 4 ms names 27% of its downloads of two lookups, 93% of three and 99% of five. With up to 12 ms of random delay those are 7, 24 and 92%. That would take a third of the 40 ms, and protect only the shortest downloads, so there is none.

## Cost

[A later entry](fifth-figures.md#through-a-relay) has the figures. At 2,500 a second a gateway's lookup went from 237 µs in a front to 129, and from 400 in the relay to 93. Apps gain only from the second hop's streams: 235 to 155, and 293 to 131. So of the front's gain, about three quarters is the streams, and a quarter the named records.

X25519, in three runs on a busy EPYC:

| | µs |
|---|---|
| **CIRCL 1.6.5,** as before | 29, 29, 33 |
| filippo.io/edwards25519 1.2.0, without converting the input | 43, 44, 51 |
| `crypto/ecdh` | 53, 56, 56 |
| x/crypto's `curve25519.X25519` | 96, 98, 108 |

So the roofline is 34,000 lookups a second a core, or about 18,000 with the rest of HPKE as the standard library does it. A front's profile at 3,000 a second, before the last two changes below:

| | Share of 107 µs |
|---|---|
| X25519 | 32% |
| The rest of opening, mostly HKDF and what it allocates | 11% |
| Sealing the answer | 7% |
| Writing to nodes | 19% |
| Reading from nodes | 5% |
| Asking whether the front is ready | 4% |
| Writing to the relay | 3% |

What keeps a cluster from the roofline is messages to nodes. With 12 nodes at these rates nearly every lookup travels alone, and costs a node more than the front.

- Requests are opened by the queue's workers, one turn each, so a message of 256 does not stop an event loop for 13 ms.
- Readiness is now asked once for a message.
- A front starts lookups once all that came together are opened. At 6,000 a second that took the nodes from 89 and 73 µs to 68 and 57. We measured that with a batch for each message. It became one for the process, since in overload half-opened messages would wait. On a node it let one reader's costly readings hold up another's, so only fronts do it.

Half of the relay's time is system calls, chiefly one write for each answer and its wake-ups, and a fifth is Go's scheduler. Both shrink as lookups share messages: 93 µs at 1,250 a second, and 48 at 4,000.

On one core with 3 nodes and no ingestion, gateways held 1.7 to 2.0 times the old rate, and apps 1.3 to 1.9 times. Gateways held less than apps although their answers are smaller, and we did not find out why. A sample taken just after a bulk load also kept their padding at 16 KiB for 10 s.

**The standard set-up has no valid held rate.** Three pairs of `--quick --cores 4` runs on a separate machine gave 1,834, 377 and 977 a core for f9691e9's `lookup-private`, and 94, 282 and 2,124 for ours, before the last change above. `lookup-relayed` gave 2,181, 545 and 982, and 112, 753 and 1,682. In all but the first run, that machine's cores waited 100 to 550 s for their host. Those runs also ingested into a small index, and took 2.8 to 3.3 kB a lookup, so the padding had probably stepped to 3 KiB. In the last pair the relay's period and the gaps between messages raised p99 at a low rate from 8 ms to 18, which leaves less of the 40.

One reader's thousand large lookups filled the window of the shared stream, and another's p99 was 635 ms. They now take none of it, and p99 is 90 ms beside 4,000: `go test ./test -run XXX -bench RelayNeighbours -benchtime 1x`.
