# Testing the archive

We tried to break [the archive](archive.md): by reading it, then with one test for each suspicion, and then with random runs. Nothing gave a wrong answer. Most faults left a group or the cluster down although the archive was sound.

## What was wrong

| Fault | Effect | Now | Test |
|---|---|---|---|
| A node gave up its slots for a refill after reading only the manifest. | With a damaged part, it deleted the last copy. | It first reads the records, its own slots and the log. | `TestNodesGiveUpTheirSlotsOnlyForASoundCopy` |
| A node that was replaced during a refill let its store drop overrides. | If it got its place back, the store would refuse the archived pages. | It keeps them while it follows any slot. | `TestAReplacedNodeKeepsTheOverridesOfItsRefill` |
| Three nodes with all their slots, but older than the newest copy, never turned to the archive. | The group stayed down until they were emptied. | They do, after the same proof. | The first test |
| A new copy overtook a refill, and the node began to prove that its group could replace its store. Each page of the proof counted as progress of the refill, which ended the proof. | The node never came back. | Those pages do not count. | `TestARefillThatANewCopyOvertakesEndsFromTheGroup` |
| The catalog and a new group were lost just after the hand-over. The new nodes copied records from past the restored publication, and could use no source. | Every lookup failed, for good. | While any node is ahead of the catalog, those that lack slots use the archive. | `TestANewGroupIsLostWithTheCatalogJustAfterItsHandOver` |
| Before the first copy, a refill replayed the log with its old maps. A group that was added later then asked the former owner. | It started again for ever, though `verify` passed. | No copy is an empty copy, with no special path. | `TestAnAddedGroupIsRefilledFromTheLogAlone` |
| A slow leader began the log before it had applied the founding. | A new cluster's groups could not be restored until the first copy. | It waits. | `TestTheFirstSegmentHasAllFromBeforeTheAttachment` |
| The chain of checksums shows a fork only at its end. | Nodes logged the other history and disputed the catalog, which stops every lookup. | The offer lists the epochs, and each change is checked. | `TestARefillTakesNothingFromAForkedLog` |
| A node noticed the end of the archived log only at its next fetch. | In a quiet cluster, status showed it as copying for ever. | It looks at every step. | `TestARefillEndsInAQuietCluster` |
| A copy was finished from the notes in the store. One whose write only seemed to fail could overlap its replacement. | Hours of copying were thrown away. | The leader uses its own list. | `TestAPieceThatSeemedNotToBeAcceptedDoesNotSpoilItsCopy` |
| A restore held a degraded group's whole log in memory, and wrote it in one batch. | Up to `--log-budget` | 32 MiB at a time | `TestAReplayKeepsLittleOfAnUnreplicatedLogInMemory` |

For the hand-over, we first counted the newest map's slots as needed too. That left 3 of the first 24 seeds stuck: one node was refilled, and was then too old a source for the other two. We then offered the archive to each node that was ahead. That left about 1 seed in 100, in which only the sources were.

**The simulation had hardly read the archived log.** Members feed nodes from 16 MiB of memory long after their log is trimmed, and a simulated cluster never fills that. The overtaken refill showed only once we shrank it to 256 bytes, along with pages, pieces and parts.

## What held

**On real processes,** with SeaweedFS or a folder, both formats, and the same shrunken buffers. Two providers added, renewed and removed contexts, between copies, takedowns, rebuilds and changes of the limit for small contexts. We then degraded a group, began a move or began a copy, and destroyed a group, the catalog, both or everything. While the cluster came back, the store was slow, full or away, and random processes were killed. We compared 300 hashes with a model after each of 57 such losses, and after going back in time three times. Every answer was right. One run ended early, on the status of a quiet cluster.

- Killing a restore 12 times did no harm. Restoring on all three members makes them refuse each other, and say why.
- Copies of real members' folders, in a network namespace, left the original healthy.
- A scan of all that a node can decrypt finds no secret and no plaintext. One of the catalog's part finds no advertised hash. That part does hold the CIDs that an operator has denied.

We did not try Amazon's S3, a table of more than a few MB, or a restore of more than 2 GiB.
