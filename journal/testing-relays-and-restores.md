# Testing relays, restores, rollbacks and swaps

A model that wrote none of the code tried to break four new mechanisms, and some optimizations, against [the promises](../docs/promises.md). It read each, and ran what it suspected. Reading found the bugs of the relay and the scan, and a property test the rebuild's. Random faults found nothing.

## What broke

| Finding | Shown by | Outcome |
|---|---|---|
| **A remembered bucket was sent with the entries of the scanner's last lookup,** which was another reader's. One change skipped the scan for such a bucket, and another dropped the line that cleared those entries. The tests took a new scanner for each lookup. | `TestARememberedBucketHasNothingOfTheScannersLastOne` | Fixed |
| **The index could link a reader's lookups.** It holds back everyone's, and gives one reader four answers of 32 MiB. The relay evicts that stream, and the reader seals its other lookups anew: five of five, and none of another reader's. | `TestFillingTheRelaysMemoryShowsNoReadersLookups`, at 512 kbit/s | Fixed |
| The same with POSTs over HTTP/2. Two of that reader's five held lookups were repeated early. | The same set-up | Not fixed, and stated in [Privacy](../docs/privacy.md) |
| **One front that was cut off from the catalog failed half of a relayed gateway's lookups.** It stayed ready, while its records stood still. | Real processes, two fronts: 260 of 500 failed | Fixed: none of 1,250 |
| **A swap dropped acknowledged content that a publisher still served.** The rebuild had found that publisher's chain empty or gone back, and never checked its heads again. It then went over to a chain that a mirror had applied, and the mirror left that. | `TestASwapUndoesNothingThatIsStillServed`, once in 1,000 to 2,000 runs | Fixed |
| **The same, if that publisher was back at its cursor** while the rebuild waited for another. | The same test, once in 7,582 runs | Fixed |
| The same, if after its last check it returns to an older head of its first chain. | The same test, with `-rapid.steps 40 -rapid.seed 7192198447749649468` | **Open** |
| A mirror's head was not followed, and its status said to run `reset --forget`. If the provider had gone back, that dropped what lay under the head. | The same test | Fixed |
| `restore --until` took the original archive's parent folder as `--into`. On a failure it said that anything there could be deleted. | Real processes | The advice is gone. |

## What held

**Relays.** All eight mixes of release f9691e9 and the new program, as index, relay and Go client, answer through `find` and a gateway. A gateway keeps its copy of the records through a restart of the only front. A stranger that kept 4,000 requests for the last 7 s of changes under way, and so drew on the share of the gateways that follow the records, failed none of a gateway's 900 lookups.

**Going back in time.** We restored to each of 20 consecutive positions, through the addition of a group, a copy of the entries, and the death of that group. Each new cluster gave the right answers, kept a later takedown, and became healthy. After a separate index had run and taken commands, the original could be restored again in both ways. Three new copies of the table did not shorten a new cluster's history.

**Rollbacks and regions.** All of the simulation's tests pass if every leader logs intents. With every cluster spread over regions, none gives a wrong answer or loses data. Four then miss limits on time that are meant for one region. Losing the leader, or its whole region, left no group of an idle cluster without an answering node, in 300 runs.

**Power cuts with two groups,** in the simulation. The first group is whole:

| The second group | The first answers after |
|---|---|
| One node dead | 3 s |
| One dead, one empty | 7 s |
| Two empty, or three with an archive | 1.4 s |
| One dead and two empty, with an archive | 12 to 30 s |
| Two dead, with spares | 13 s |
| Two dead without spares, or three empty without an archive | `catalog trust`, [as designed](bugs/rollback-goes-unnoticed.md) |

A cluster of f9691e9 that was killed whole opened under the new program in both formats, and took a takedown within 4 s.

**The ledger.** Every step of `ingest/chain`'s tests was applied twice to the same table, with equal outcomes and rows. Those tests and 40 seeds each of the simulation's tests of random faults, small contexts and named records gave no wrong answer when a fifth of all entries made their context large, as a crowded bucket does.

**Optimizations.** The table's filter hid no row and spared no needed deletion in the simulation's tests of random faults, restores and rollbacks. For that it was made tiny, so that it was replaced often, and each miss was checked against the table. 50,000 signatures, half with a flipped bit, were judged as `crypto/ed25519` judges them. 100,000 random buckets had the same bytes on the writer's fast and slow paths.

## Tests that became less strict

| Test | Change |
|---|---|
| `TestABurstOfRelayedLookupsCrossesANarrowLink`, and its twin in TypeScript | They no longer limit 20 lookups to 40 POSTs. The clients lost the header that spared those retries. |
| `TestAGroupWithoutAMajorityIsLoggedBeforeARoundGoesOn`, `TestAcknowledgedDataOutlivesTheLastNodeThatWasUp` | They have two groups, since one group no longer makes changes with one node. |
| `TestWithoutTheCatalogADrainedGroupThatIsCutOffHidesNothing` | The hand-over need not wait for that group. |
| `TestASilentProviderExpires` | It counts committed hashes in place of fetches. |
| `TestAProviderThatFallsBehindIsNamedAndLeavesTheClusterHealthy` | That is a notice, and no longer a problem. |
| The simulation's restores from an archive | They pass `NodesStopped`, so they skip the wait and its path. |
| `TestOnlyAFarAddressThatKeepsUpGetsMoreRequestsAtOnce`, `TestRelayedFailoverTakesASecondAlsoInABurst` | Twice the requests to reach the limit; 8 ms more |

## Not tried

The TypeScript client, a third party's relay, going back in time on S3 or over real days, and a rollback on real processes. `plainhttp` was only read. Unlike `net/http`, it would take bytes that a server sends on an idle connection, other than a closing 408, for the next answer.
