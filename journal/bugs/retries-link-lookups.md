# Retries showed the index which relayed lookups are one reader's

**Superseded:** `Hushdex-Index-Ms` is gone, see [sealed-streams](../sealed-streams.md#retries).

**Found by** the author of [the allowance for narrow links](../narrow-links.md), who took it for a cost. It breaks the rule that through a relay the index sees nothing of a reader but when it asked. No release has it.

## What the index could do

It sees when each try comes, and chooses when to answer. At f9691e9 a lookup that it never answered came at 0, 1, 2 and 3 s. With the allowance, on a link of any speed:

| It answers another lookup of that reader | The silent one comes at |
|---|---|
| After 0.9 s | 0, 2.3, 3.3 and 4.3 s |
| After 4 s | 0, 2, 10 and 11 s |
| At once, with 3 MiB that take 2 s | 0, 6.3, 7.3 and 8.3 s |
| Never | One of a burst is repeated, and the others follow within 10 ms of its answer. |

The delay is 2.5 times the hold. So by holding each lookup for a different time, the index could sort all that were under way by reader in one go. In Node, a fifth lookup also left just when one of the first four was answered.

## The fix

Only delays that the index did not choose may move a try.

- The relay says how long the index took, and the clients subtract that. Without the relay's word there is no lag.
- The index chooses an answer's size, so only the first 16 KiB count for tries. The rest puts off timeouts, which the relay hides, and no try begins in that extra time.
- Those bytes count only if they needed a second. A smaller lag is usual on a distant or new connection.
- Each lookup of a silent burst is repeated by its own clock again.
- Node keeps to four lookups only if the relay's own 16 KiB do not arrive within 0.9 s.

| Other option | Why not |
|---|---|
| A fixed schedule, and no lag at all | Four copies of twenty answers need 82 s at 128 kbit/s. |
| Repeat only if a ping to the relay is quick | With a short queue a ping is quick on a full link, and the time of the retry would show the reader's distance. |
| The relay drops a copy whose original it has answered | It would also hide that a reader is slow. But the relay must remember requests, a response that is lost needs a way round it, and in Node each copy costs a handshake. Not built. |
| In Node, each waiting lookup first opens a connection with an empty `OPTIONS` | Built. Handshakes are too small to show a narrow link, so all twenty got under way and starved each other. At 128 kbit/s, its three forms lost lookups in 8 runs of 11. |

## Cost

The first answer needs over a second at 128 kbit/s, so most of a burst is repeated once, and in Chromium up to three times. `clients/burst-on-narrow-link`, with a pin, one run each:

| All 20 found in | `find` | Gateway | Node | Helia |
|---|---|---|---|---|
| 128 kbit/s, before | 22 s | 37 s | 23 s | 24 s |
| 128 kbit/s | 39 s | 34 s | 27 s | 26 s |
| 128 kbit/s, with a queue of 0.2 s | 38 s | 39 s | 24 s | 35 s |
| 400 kbit/s | 7 s | 9 s | 11 s | 8 s |

Behind a relay that does not give the index's time, such as f9691e9's, a burst fails on a narrow link as it did then.

## What is left

Where 16 KiB really need a second from the relay to the reader, the index decides when that happens, and so can still link lookups. At f9691e9 such a reader gave itself away too: an answer that queued behind another was asked for again. The test is easier now, since a held lookup shows the delay as well. On a faster link the index must first cause such a jam with large answers, as then.

Another relay may pass on the index's response headers. The index can then claim to have taken no time: with one answer held for 1.9 s, another lookup came at 0, 1, 4.8 and 5.8 s. A client cannot tell who wrote the header, so the manual requires other relays to drop it.

**Tests.** `TestTheIndexCannotLinkRelayedLookupsByHowItAnswers`, `TestNoRelayedTryBeginsInTimeThatALargeAnswerGave`, and "the index moves no lookup's tries" in `js/test/narrow-link.test.ts`.
