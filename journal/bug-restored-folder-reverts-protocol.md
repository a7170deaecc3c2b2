# A restored folder brought back an old protocol after a fork

Found by a model that did not write the code.

**How it showed.** The second run from a backup gave a whole context its old protocol, and exited with 0 (`publish/restored-folder-reverts-protocol`).

**Cause.** The index was asked only if the folder's last advertisement of the context was `acknowledged`. After a fork it is `superseded`, which was taken for not yet applied.

**Fix.** The index also has the last word on what is superseded. If it has read another branch, it has that on all that it has finished with or forgotten.

While the index cannot be asked, a change is still saved with the folder's protocol, marked as inherited. The run that announces it first compares that with the index's, if the index has read advertisements that the folder lacks, and appends a correction. During a replacement, the temporary context has the protocol that counts. The first version missed that (`publish/correction-undoes-chosen-protocol`, `second-replacement-undoes-protocol`, `TestAnAdditionOnAForkedChainKeepsAnOpenReplacementsProtocol`). It also skipped the check if one request failed (`publish/one-error-skips-correction`, `TestAFailedRequestDoesNotSkipTheCheckOfInheritedMetadata`).

**What is left.** The old protocol shows between the two advertisements, and stays if the index polls the chain first (`TestKnownIssueARestoredFoldersProtocolShowsUntilItsCorrection`). Two cures were weighed and not built. Refusing to save would hit every run without `--protocol` while the index is down, since a folder cannot tell that it is a copy. An index that honoured the mark would have to learn a context's metadata before it encrypts the entries.

**Tests.** `TestARestoredFolderThatHasForkedKeepsALaterProtocol`, `TestARestoredFolderKeepsALaterProtocolThoughTheIndexWasDown`.
