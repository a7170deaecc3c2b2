# A second replacement unlisted content that an interrupted one had added

Found by a model that did not write the code.

**How it showed.** A `--replace` was cut short after the index had acknowledged its first stage. The next had the same files, and more. Readers were told "nobody" for them until its entries were in, and for good if those exceeded the quota.

**Cause.** A replacement began by removing the earlier one's temporary context, which was all that listed those files.

**Fix.** The newest temporary context that the index holds stays until the new replacement's second stage. Any later one is removed after the new entries. So a context that is replaced all the time gathers no more of them.

**Cost.** The quota must fit that context too.

**Limit.** If the index did not yet hold the earlier one, or could not be asked, and then passes over the new entries, the context is left with its content from before both.

**Tests.** `publish/second-replace-unlists-first` (also `MODE=quota`), `TestAnOverriddenReplacementStaysListedUntilItsSuccessorIs`.
