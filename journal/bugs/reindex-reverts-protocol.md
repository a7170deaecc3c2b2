# After a reindex, a run took a context's protocol from the operator's backup

Found by a model that did not write the code.

**How it showed.** A provider whose chain had once forked added a hash without `--protocol`, while a restored catalog was still behind. The context went back to an older protocol. No release had this (`publish/reindex-reverts-protocol`).

**Cause.** [An earlier fix](restored-folder-reverts-protocol.md) let the index decide on all that it had once acknowledged, by the folder's own record.

**Fix.** If the index's head is in the folder's chain, only that head says how far the index has read. Otherwise an advertisement that the index no longer knows may be forgotten or not yet read again, so a run that finds two protocols asks for `--protocol` (`publish/reindex-from-before-fork-reverts-protocol`).

**Tests.** `TestAReindexedCatalogThatIsBehindDoesNotDecideTheProtocol`, `TestAProtocolIsNotGuessedIfTheIndexNoLongerKnowsTheFoldersChoice`.
