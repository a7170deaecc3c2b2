# The lab's checker passed three kinds of wrong answer

**Found** by [its author](../checker.md#left-out), and by a model that did not write the code ([the check of the read path](../one-queue-check.md)).

| It passed | Because | Now |
|---|---|---|
| An entry, metadata or addresses that showed and then vanished | A half-applied advertisement was one stage, in which each of its effects might show or not. | It remembers each effect that an answer has shown at that stage, and from when. |
| A provider's dropped contexts, if another provider's were left out rightly | An answer had one mark for all providers. | Each record has its own. An older history's mark stands for all. |
| A dropped context that alone offered a protocol | It knew nothing of classes, and all of a workload's contexts had the same. | A context may be left out only behind a newer one with the same protocols. `OddOffers` gives a workload a second class. |

Readers in different processes share floors, but not these effects.

**Tests.** `TestWhatAHalfAppliedAdvertisementHasShownStays`, `TestEachProviderMustSayThatItsContextsWereLeftOut`, `TestTheNewestContextOfEveryOfferIsKept`. `TestAProtocolThatOnlyOldContextsOfferStaysInAnswers` runs two classes against real processes, and fails if the scanner ignores classes.
