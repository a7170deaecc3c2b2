# `publish --replace` waited for ever behind the content that it replaced

Found by a model that did not write the code.

**How it showed.** With an addition past the quota, or a lost block of entries, the replacement and all later runs timed out (`publish/replace-cannot-mend-stuck-context`).

**Cause.** The index gives up such an advertisement only when it sees a removal, and the removal waited for the first stage, which waited behind that advertisement.

**A first fix** appended the second stage's removals at once, for two causes that it read from the text of the chain's `Reason`. It missed a block that was damaged and not lost (`publish/replace-stuck-at-damaged-block`). And if the operator then skipped the first stage, the context was empty.

**Fix.** The first stage ends with the removal of a context that holds nothing, and whose ID names the target. The worker takes that as notice of the target's removal, and so may supersede its stuck advertisements. Nothing is withdrawn before the first stage is acknowledged. An index that is fetching the old entries again acknowledges nothing, and shows nothing of the provider. There the second stage waits until the first is committed, which the field `Provider` of its status says, and after which nothing can skip it. At other indexers the run still waits.

**What that broke,** as another model showed. The removal may never follow its notice. So when a chain was read anew, some seconds of errors lost a live context for good (`chains/notice-drops-live-context`). A notice therefore covers no advertisement that was applied before, and no failure that may pass.

**Tests.** `TestANoticeGivesUpNothingThatMayComeOrWasApplied`, `TestAReplacementFreesAChainThatIsStuckAtItsContext`, `TestNoticeOfAReplacementFreesAChainAndRemovesNothing`.
