# A second replacement unlisted content that an interrupted one had added

Found by a model that did not write the code. What a new replacement keeps of an earlier one is [now decided otherwise](../overridden-replacements.md).

**How it showed.** A `--replace` was cut short after the index had acknowledged its first stage. The next had the same files, and more. Readers were told "nobody" for them until its entries were in, and for good if those exceeded the quota.

**Cause.** A replacement began by removing the earlier one's temporary context, which was all that listed those files.

**Fix.** The newest temporary context that the index holds whole stays until the new replacement's second stage. The others go, so a context that is replaced all the time gathers no more of them.

**A first version also kept one that the index held in part,** which filled the quota for good. Another model found that (`publish/replace-after-quota-refusal`, also `MODE=stuck`).

**Cost.** The quota must fit that context too.

**Open.** If the index cannot be asked, or has yet to commit the earlier one, that is still removed first. We tried removing it after the new entries. But if it exceeds the quota, its part would then keep them out (`TestKnownIssueAReplacementThatCannotAskTheIndexUnlistsAnInterruptedOne`).

**Tests.** `publish/second-replace-unlists-first` (also `MODE=quota`), `TestAnOverriddenReplacementStaysListedUntilItsSuccessorIs`.
