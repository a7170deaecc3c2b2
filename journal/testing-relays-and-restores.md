# Testing relays, restores, rollbacks and swaps

A model that wrote none of the code tried to break four new mechanisms against [the promises](../docs/promises.md). It read each, and ran what it suspected. Reading found the relay's bugs, and a property test the rebuild's. Random faults found nothing.

## What broke

| Finding | Shown by | Outcome |
|---|---|---|
| **The index could link a reader's lookups.** It holds back everyone's, and gives one reader four answers of 32 MiB. The relay evicts that stream, and the reader seals its other lookups anew: five of five, and none of another reader's. | `TestFillingTheRelaysMemoryShowsNoReadersLookups`, at 512 kbit/s | Fixed |
| The same with POSTs over HTTP/2. Two of that reader's five held lookups were repeated early. | The same set-up | Open |
| **One front that was cut off from the catalog failed half of a relayed gateway's lookups.** It stayed ready, while its records stood still. | Real processes, two fronts: 260 of 500 failed | Fixed: none of 1,250 |
| **A swap dropped acknowledged content that a publisher still served.** The rebuild had found that publisher's chain empty or gone back, and never checked its heads again. It then went over to a chain that a mirror had applied, and the mirror left that. | `TestASwapUndoesNothingThatIsStillServed`, once in 1,000 to 2,000 runs | Open |
| A mirror's head is not followed, and its status says to run `reset --forget`. If the provider has gone back, that drops what lay under the head, and the status says the same again. | The same test, which now counts only heads that were followed | Open |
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
| Two dead without spares, or three empty without an archive | `catalog trust`, [as designed](bug-rollback-goes-unnoticed.md) |

A cluster of f9691e9 that was killed whole opened under the new program in both formats, and took a takedown within 4 s.

**The ledger.** Every step of `ingest/chain`'s tests was applied twice to the same table, with equal outcomes and rows. Those tests and 40 seeds each of the simulation's tests of random faults, small contexts and named records gave no wrong answer when a fifth of all entries made their context large, as a crowded bucket does.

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

The TypeScript client, a third party's relay, going back in time on S3 or over real days, and a rollback on real processes.
