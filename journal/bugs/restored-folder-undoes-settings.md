# A restored `publish` folder undid `--protocol` and `--addr`

Found by a model that did not write the code.

**How it showed.** Runs from a backup exited 0, and readers got the earlier protocol or address (`publish/restored-folder-undoes-settings`).

**Cause.** Old content was sent again with the temporary context's metadata, and every stage repeated the folder's last addresses.

**Fix.** The index's metadata for the context wins. Addresses are repeated only if the index passed over them and has seen no other branch.

**Test.** `TestAnAdditionBesideAStrayKeepsItAndTheRunsProtocol`, `TestARestoredFolderKeepsALaterAddress`. `TestAReplacementRepeatsAnAddressThatWasPassedOver` guards what stays.
