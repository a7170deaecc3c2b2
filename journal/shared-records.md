# The relay keeps the copy of the records, and its gateways share it

## The problem

A gateway behind a relay kept no copy by default, so each lookup took 18 kB in place of 2.3. The index could tell one gateway's updates from another's. If the gateway fell back to whole answers, the index could [mark it by stalling or padding its download](bugs/stalled-download-marks-a-gateway.md). If it did not, [its lookups failed](bugs/copy-of-records-fails-lookups.md) during every download.

## The design

The relay fetches signed updates once, and keeps them as a chain from nothing to the newest records. Each gateway replays that chain. With every response the relay states whether lookups are to use the copy, and announces each switch 3 s ahead. A gateway asks as apps do until it has first caught up. From then on it does just what the relay says.

## Making the records genuine

A relay knows the advertisements as well as an operator does, so it can seal a false record. The reader's only trusted channel is the encapsulated answer.

| Option | Why not, or why |
|---|---|
| Each answer has a hash of the records that it names | A front would have to read and hash about 6 kB for each answer, where it now passes the node's bucket on unread. We estimated 10 µs, and did not build it. |
| The span has a hash of each version, as first proposed | A span of 10 s has a hundred versions or more, which is 1.6 kB. Every front would also need a hash over all its records that can be updated. |
| The reader asks the index for the signing key | The index could give one reader another key, and so keep it from ever joining. |
| **The index signs each update, and each answer names the signer** | It adds 24 bytes inside the padding, and no work. The reader verifies under the key that came with the update, so what it sends never depends on the index's word. |

The signing key goes with the oldest Oblivious HTTP key, so a rotation leaves it alone and `key retire` replaces it. Fronts then name nothing for 10 s, while relays switch off.

## Attacks

The tests are in `internal/records/shared` and `client/relay_records_test.go`. The index in them sees every reader's choice of protocol every 7 ms.

| Attack | What stops it | Test |
|---|---|---|
| Give each reader its own version | No request of a reader reaches the index, not even for a mark that the relay lacks. | `TestTheIndexSeesOneDownloadForAllReaders` |
| Stall the download | It stalls the whole relay. After 4 s the relay announces a switch, and no lookup fails. | `TestAStallSwitchesAllReadersAtOnceAndFailsNoLookup` |
| Stall, and watch who falls back last | Readers poll at different times, so in our first design the last was alone for a moment. Now the switch has one instant. | The same |
| Fill one reader's link with a large answer, so that it falls behind or hears of a switch late | Its own state decides nothing. While its statement has expired, or the instant is uncertain by its round trip, its lookups wait. A lease, after which it fell back, would have marked it without any stall. | `TestAFullLinkSetsNoReaderApart` |
| Pad the records until they fit only some readers | A reader needs room for the relay's fixed limit, whatever the records' size. Past that limit the relay switches everyone off. | `TestPaddingTellsNothingOfAReadersRoom` |
| Make everyone download again, and watch who returns last | The relay allows time for 1 MiB/s, and then all return. A slower reader's lookups fail until it is done. | `TestASlowReaderReturnsWithTheOthersAfterANewDownload` |
| Keep newcomers from joining, by a chain that loops or is replaced all the time | The relay checks each step as readers do. It replaces its chain once in 10 minutes at most, or else switches everyone off. | `TestTheRelayTakesNoStepThatLeadsBack`, `TestReadersCrossOverToAShorterChain` |
| Other relay software passes the request on, and the index answers as the relay | The reader asks only a relay whose stream has had the connection's channel binding, and each response must have it too. At first it asked any relay, and the index could have counted gateways by that. | `TestAGatewayTakesNoCopyFromWhatMayNotBeTheRelay` |
| A relay of ab2859b0 | It answers 415, and the gateway asks as apps do. | The same |
| Stall one of a reader's relays, and see its lookups change at the other | Each relay has a copy and a switch of its own. | `TestEachRelayDecidesForTheLookupsThatGoThroughIt` |
| The relay serves old, altered or spliced records, or signs its own | The span rules out the first, the signatures the next two, and the answer's signer the last. The lookup fails, and nothing else changes. | `TestARelayCannotPassOffOldOrFalseRecords` |
| A front of ab2859b0 names no signer | No front signs until the cluster version has risen. | `TestRecordsAreSignedOnlyOnceNoOlderFrontCanAnswer` |

## The bytes

`lookup-private --quick` with default settings takes 2.26 kB a lookup while the padding is 2 KiB, and 3.29 once that has stepped to 3 KiB. **The workload lies at that step.** The rule allows a 95th percentile of 1,567 bytes, and allowed 1,587 before answers named their signer. With 2^24 hashes, 400,000 contexts and ingestion, two fronts sampled 1,585 to 1,657, and so stayed at 3 KiB. With 2^21 hashes, two runs of three stepped up as the index grew. We left [the rule](padding.md) alone, since 2 KiB would then leave over 1% of the buckets larger than the rest.

## What is left

- A gateway that has just started asks as apps do until it has the copy. Where there are no apps, the index can tell its lookups from the others' for that long, and large answers slow its download.
- A gateway that has had no statement for a minute counts as just started, or a laptop would fail lookups after each night. An index that can block one reader's link for a whole minute can cause that. The reader sends no lookup in that time.
- Records that outgrow the relay's limit are not used at all. The default of 256 MiB has room for about 1.4 million large contexts.
- `--records-mib` still gives a gateway a copy of its own, which works through any relay.

## Shortening the chain

The chain grows with every change, and at two steps a second even without any. So the relay downloads a second one, and extends both within a round trip until they end at the same mark. Readers cross over there. Applying a step to a copy that lies between its two marks would not need that coincidence, but is wrong after a rollback unless the epochs are compared, and leaves removed records behind.

## What a test by someone else found

Four gateways and three apps each made 40 lookups a second through one relay, while a provider changed its metadata, addresses and contexts several times a second. Every answer had to equal one state between the lookup's start and end. The run had a takedown, frozen, restarted and emptied fronts, elections, new keys, a frozen and a restarted relay, a restore, and a rolling upgrade from ab2859b0. No answer was wrong. Gateways' lookups failed in two cases where apps' did not:

| When | Why | Now |
|---|---|---|
| For half a second after a restore that took 3 s | Fronts named records 2.5 s after their start, and a relay needs 7 s to switch its gateways off. | A front names nothing for 10 s after its start or a reindex, as after a new signer. |
| A lookup that was under way during `key retire` | It chose its span before the pause, and its signer after. | It takes both when it begins. |

Our first cure for the restore had the lookup wait for the new copy. That cannot work: the new copy begins past the answer's span.

Two more attacks did no harm. With twice the lookups that one core can answer, for 14 s, the copy stayed in use. And when 1,500 connections from 100 addresses asked the relay for the records and read nothing, its memory peaked at 582 MiB, and none of a gateway's 1,322 lookups failed.
