# Fewer messages for relayed lookups

## The problem

Once [X25519 ran in lanes](x25519-in-lanes.md), a relayed lookup's cost was mostly messages and wake-ups. A front's requests to nodes held about three lookups. Its first response of each batch left alone. The relay had a timer for each reader, and woke for each reader's message.

## What each change gained

Gateways with a copy of the records, 16,000 a second, 12 nodes and 2 fronts on two cores of a busy Xeon, without ingestion. These are single runs, in µs a lookup, and the machine moves them by a tenth. The relay's is at half the rate.

| | Fronts | Nodes | Relay |
|---|---|---|---|
| Eight lanes | 34.5 | 18.6 | 29.5 |
| A front asks nodes as of its relayed gateways' version, so it need not rewrite each bucket (b7abdfbc), and gathers up to 256 lookups for 64, from messages of 128 for 64 (fa68c576) | 32.8 | 16.5 | 29.0 |
| A front's responses leave with the last of their batch, and the relay sends to all readers in common rounds (8f28904d) | 32.3 | 17.4 | 23.5 |

Rewriting buckets was 4.7 µs of a front's profile with ingestion, and is gone from it. **The larger batches gain little at such rates.** A front gets one period of the relay's at a time, and at 12,000 a second that is 4 lookups for each node whatever the limits are: nodes took 25 to 28 µs before and after. The limits matter from 16,000 a second up. We did not give relayed lookups the [6 ms beat for each node](gathering.md) that apps' have, because the time of a response would then tell the relay which node it came from.

The relay alone, on three cores, with 32 streams at 12,000 a second, a stand-in index and no TLS:

| | µs a lookup | Median ms |
|---|---|---|
| ab2859b0 | 33, 35 | 3.1 |
| Common rounds | 27, 28 | 3.0 |
| **And its event loops rest 1 ms, however few the readers** (af2a1d6e) | 22, 22 | 3.2 |
| 2 ms (42da509e) | 20, 20 | 3.8 |
| 4 ms | 18, 18 | 5.4 |

In a later series that was 25, 32 and 32 against 19, 20 and 21. At 40,000 a second it was 16 to 17 against 10 to 11, with a median 0.8 ms later. So the relay costs a third less, and not half. Of what remains, 9 µs is one read and one write for nearly every lookup, since each gateway has only one or two in a period. Only a longer wait could share those.

## All together

A quiet 32-core EPYC with AVX2 and no IFMA, `--quick` with 2^21 hashes, ingestion, six server cores and default settings. Both programs had the same lab, in turn, three times. Each rate ran for only 2 or 3 s, so this is no search. By default ab2859b0's gateways keep no copy of the records, and get 17 to 25 kB a lookup against 2.3 to 3.3, so a part of their gain is [the shared copy's](shared-records.md).

| p99 in ms | Rate | ab2859b0 | af2a1d6e |
|---|---|---|---|
| Gateways | 18,000 | 17, 18, 20 | 18, 19, 18 |
| | 24,000 | 29, 22, 29 | 23, 22, 19 |
| | 30,000 | 29, 213, 135 | |
| | 60,000 | | 27, 39, 37 |
| | 72,000 | | 123, and two overloaded |
| Apps | 12,000 | 20, 23, 22 | **30, 32, 31** |
| | 24,000 | 26, 27, 25 | **38, 34, 32** |
| | 30,000 | Not tried | 31, 34, 35 |
| | 36,000 | Not tried | 30, 50, and a void step |

**Apps' tail was about 10 ms longer than before,** though not on two cores. [The cause](#the-apps-tail) was the parts of 128.

That run also showed that an answer of 24 KiB did not fit the relay's pooled buffer, so each was allocated. It fits now.

## The apps' tail

We mixed the release's relay and servers with the new ones, and put the sizes behind switches. The set-up is that of the last table. Each line is one run, with two steps at 12,000 a second.

| Servers | Relay | kB an answer | p99 at 12,000 | At 24,000 | A front's µs |
|---|---|---|---|---|---|
| Old | Old | 17 | 18, 18 | 26 | 156 |
| | | 25 | 22, 25 | 46 | 175 |
| New | New | 17 | 21, 27 | 29 | 99 |
| | | 25 | 42, 28 | 34 | 118 |
| Old | New | 17 | 21, 20 | 31 | 153 |
| New | Old | 17 | 18, 19 | 21 | 105 |
| New | New, with the old sizes everywhere and the old rests | 21 | 18, 18 | 24 | 115 |
| New | New, with parts of 16 | 25 | 18, 19 | 25 | 138 |

The host was busier in the three runs of 25 kB. The tail follows the relay, and goes with shorter parts alone, so the fronts' gathering is not to blame. One goroutine reads each stream, and writes each answer to its app. A part of 128 puts a whole period's answers on one stream, which at 24,000 a second takes longer than the period. So a request for whole records now counts four times, which makes parts of 32, and gateways keep theirs of 128. The weight follows from the request's size and not from the kind of connection, or the parts would show the index something new.

We chose 32 because it lies between the two sizes that did well, and have not measured it on the quiet machine. On two overloaded cores, a front took 56, 58 and 61 µs with it, and 57, 61 and 63 with 128.

**A huge answer still delays the others,** because a stream carries each response whole. We sent about 450 lookups a second on four busy cores, three times. Beside one reader that asked for 16 MiB again and again, the others' p99 went from 8 ms to 16, 18 and 36, and beside four to 34, 57 and 84. Two runs of ab2859b0 gave 19 and 20, and 39 and 43. None failed. A cure needs responses in pieces, which is a new protocol for streams.

## A relay can tell a lookup's group

A front asks each node for all of a batch's lookups in one message, and seals the answers as each reply comes. So a relay can add lookups of its own, and give a reader's lookup the group of the one that was answered next to it. We did that on loopback, with 12 nodes in 4 groups, where a blind guess is right in 25%. Each figure is of 600 trials.

| The relay goes by | Its own lookups | ab2859b0 | Now |
|---|---|---|---|
| The order on a stream | 4 | 35% | 35% |
| | 32 | 57% | 60% |
| | 96 | 63% | 67% |
| The times of POSTs, each on its own connection | 32 | 54% | 58% |
| The same, with 0.1 ms of jitter added | 32 | 51% | 50% |
| With 1 ms | 32 | 31% | 27% |

So the release has the leak too, and the larger batches add little to it. Shuffling each message would not end it, since the relay chooses its connections, and the times tell nearly as much. A front would have to hold every answer until the slowest node had replied, and a relay could still slow one group down with lookups of its own. So [Privacy](../docs/privacy.md#with-a-relay) states it.

## What is left

At 60,000 a second a gateway's lookup takes 52 to 61 µs in a front and 19 to 23 in the nodes. X25519 is 17 of the first on that processor, and the rest of HPKE about 7. An app's lookup takes a front 94 to 111 µs. The difference is its records, and 24 KiB that are encrypted twice and copied four times. Sealing with VAES could save a few µs of that, but not in TLS, so it was not built.
