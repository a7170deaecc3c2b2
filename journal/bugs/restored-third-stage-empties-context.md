# A folder that was copied during a replacement removed the only copy of content

Found by a model that did not write the code. What a new replacement keeps of an earlier one is [now decided otherwise](../overridden-replacements.md).

**How it showed.** In three ways, content that no change had withdrawn vanished after such a copy was restored (`publish/restored-third-stage-empties-context`).

**Cause.** The folder's word was taken for what the index holds. And another branch was noticed only by the last head that the index had reached, so not while that branch waited.

| Variant | Mistake | Fix |
|---|---|---|
| Default | The third stage followed a second that the lost branch had emptied again. | It follows only if the target counts as many hashes as the temporary context, or this run has filled it. A temporary context with more than the folder gave it stops the run. |
| `MODE=replace` | A new replacement withdrew a first stage whose second the lost branch had begun. | The first stage stays if the index has read another branch, and lists that stage but not the target. |
| `MODE=repeat` | Entries that were advertised twice counted twice, and hid a lost addition. | They count once, as at the index. |

**Limit.** If the index cannot be asked as the new replacement is saved, the folder's word still counts, and content may be unlisted until the new first stage is applied. Keeping every first stage of an outage would stop an honest provider at its quota.

**Tests.** `TestARestoredFolderDoesNotTrustItsSecondStage`, `TestARestoredFolderKeepsAFirstStageThatALostBranchTookFurther`, `TestRepeatedEntriesDoNotHideALostAddition`.
