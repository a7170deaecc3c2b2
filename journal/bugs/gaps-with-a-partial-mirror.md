# Gaps went wrong where a mirror spoke for only some providers

**Found by** the chain generator, in world 816001.

A gap is the stretch between a superseded advertisement and the removal of its context. Inside it, a removal may hide content that the superseded context should still supply, so a chain that takes over there must know of the gap.

**How it showed.** A publisher spoke for two providers, and its mirror for one. Both had the same head. The mirror was idle, and the publisher waited for good at a removal, for the end of a gap that its head did "not lead" to.

**Cause.** The rules took a gap for the business of chains that apply the same advertisements. The run's logs fit both of the first two rows, and do not say which it was. The other four came from reading on.

| Case | Result | Test in `ingest/chain` |
|---|---|---|
| The mirror had applied the gap's end. The publisher looked for it only among the removals that it would apply itself. | A wait | `TestAGapEndsAtARemovalThatAMirrorHasApplied` |
| The mirror had no right to the gap's end, so it stayed in the gap, and handed it back later. | A wait | `TestAGapEndsAtARemovalThatAMirrorHasNoRightTo` |
| Two providers' gaps overlapped. Once the mirror had applied the later end, the publisher took both for closed. | Content vanished for a while | `TestAGapStaysOpenUpToARemovalThatAMirrorHasApplied` |
| A chain learnt of a gap only up to the first advertisement that it applied itself. | The same | `TestAChainJoinsAGapThatFollowsItsOwnAdvertisements` |
| The ledger tells a chain no gap at another provider's advertisement. That read as "no gap". | The same | `TestAnotherProvidersAdvertisementDoesNotEndAMirrorsGap` |
| A publisher served a stale head inside its own gap, and passed a row of a mirror that had never known of the gap. That too read as its end. | The same | `TestAMirrorThatKnewNothingOfAGapDoesNotEndIt` |

**Fix.** A gap is a place in the chain. A chain joins it at any advertisement that it goes past, and leaves it where its removal stands, whoever applies that. A removal that nobody may apply ends nothing (`TestAForgedRemovalEndsNoGap`). If a fork abandons the removal, only a chain that was seen in the gap can show that it is over. A worker remembers which chain that was, so after a restart it may wait for `provider accept`. A chain that is in two gaps, and sees the end of neither, waits too.

**What is left.** A fork that starts at a mirror's row inside a gap takes that gap from the row, and its next removal waits for the operator. It did before as well. [That was fixed later](old-gap-needs-the-operator.md).

**A random test.** `TestPartialMirrorsLetNothingVanishAndNeedNoOperator` plays two providers and three publishers. The old rules failed on 25 of 300 seeds, and the fix for the first five rows on none of 3,600. None of the 25 was vanished content, so only the tests in the table are known to catch that.

The fix for the last row costs a wait, on 1 of 3,500 seeds. A stale head led through one mirror's row in a gap that was long over. The rows after it were a second mirror's, which may no longer end that gap. We kept the wait, which `provider accept` ends, in place of the wrong answer. The same later fix removed it.

**What lost.** Closing the gap as soon as any chain has applied its end cures the first wait with less code, but is the third row's bug. A gap for each provider would also spare one provider's removals from waiting for another's gap, but a chain and each of its rows store only one.
