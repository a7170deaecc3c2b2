# A restored folder brought back an old protocol after a fork

Found by a model that did not write the code.

**How it showed.** The second run from a backup gave a whole context its old protocol, and exited with 0 (`publish/restored-folder-reverts-protocol`).

**Cause.** The index was asked only if the folder's last advertisement of the context was `acknowledged`. After a fork it is `superseded`, which was taken for not yet applied.

**Fix.** The index also has the last word on what is superseded. If it has read another branch, it has that on all that it has finished with or forgotten.

While the index cannot be asked, a run without `--protocol` saves nothing, since a folder cannot tell that it is a copy. During a replacement, the temporary context has the protocol that counts.

**A fix that was replaced.** At first such a change was saved with the folder's protocol, and the run that announced it appended a correction. That had four bugs of its own (`publish/waiting-replacement-reverts-protocol`, `correction-undoes-chosen-protocol`, `second-replacement-undoes-protocol`, `one-error-skips-correction`). The old protocol also showed between the two advertisements, and stayed if the index polled the chain first.

**Cost.** To add or replace content while the index is down, `hushdex publish` needs `--protocol`. Removals, and the package's `Add` and `Publish`, still need no index.

**Tests.** `TestARestoredFolderThatHasForkedKeepsALaterProtocol`, `TestARestoredFolderGuessesNoProtocolWhileTheIndexIsDown`, `TestWhileTheIndexIsDownOnlyChangesThatNeedNoGuessAreSaved`, `TestAnAdditionOnAForkedChainKeepsAnOpenReplacementsProtocol`.
