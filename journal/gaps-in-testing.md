# Closing gaps in testing

Some fixes had no test, and some checks had never been seen to fail. A model that wrote none of them put each bug back, in a build of its own, and saw the test fail.

## Fixes that had no test

The first three are those that the journal listed as untested. The other two came from commits that changed no test.

| Fix | Test |
|---|---|
| [A gateway aborts a reader that it has given up before the last part](bugs/gateway-cut-looks-whole.md). | `TestAStalledReaderThatWakesAsItIsGivenUpGetsAnError` |
| [Two requests leave the routers on the newer map](read-path-check.md). | `TestARequestThatSawAnOlderMapDoesNotPutItBack` |
| [`archive attach` waits for both copies](a-second-walk.md). | `TestAnAttachOutlastsTheErrorsFromBeforeARepair` |
| `archive snapshot` waits through an election. | `TestASnapshotOutlastsAnElection` |
| A worker asks only once for an announced advertisement that is missing. | `TestAnAnnouncedAdvertisementThatIsMissingIsAskedForOnce` |

[The change to `io_submit`](outside-assumptions.md) still has none: its stall needs a file whose extents the kernel has dropped, on a slow disk.

`TestVerifyNamesDamageToWhatOnlyGoingBackInTimeNeeds` had never failed. It does if the leader leaves out the older copies.

## The rig's missed bug

[The rig had missed](checking-restores-and-small-contexts.md#can-the-check-fail) a build that drops overrides while it copies. By reading, two things hid it. A node drops overrides only after a flush, which a short copy under steady ingestion seldom has between reading a page and storing it. And a second guard refuses pages that are older than a dropped override, so that they are copied again.

The scene `old-pages` cuts a node off from its sources in the middle of a copy, renews 1,200 small contexts, and leaves it time to flush.

| Build | One run |
|---|---|
| Unchanged | No fault in 9,099 lookups |
| Drops overrides while it copies | Caught by the refusal in the node's log. No answer was wrong. |
| The same, without the second guard | 325 answers with replaced metadata |

## Gaps in a chain

Only its author had read commit c608507f, by which only a chain that was in a gap can show that it is over. We found no fault in it, and its test fails without it. Its wait in two gaps had no test. `TestAChainInTwoGapsThatSeesNeitherEndWaits` now checks that, and both ways out.

## Cover that had been lost

A worker now notes each publisher's address, so a restored index reads late publishers by itself. The tests of `catalog open` were changed to suit, and no longer met a note with only an ID, as release 949f21bb wrote them. `TestOpenWaitsForAPublisherOfWhichAWorkerHasOnlyTheID` does.

A relayed gateway no longer holds the records by default. Kubo's test now has one of each kind.
