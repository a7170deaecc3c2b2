# A reindex opened with removed content, because a publisher's old server still answered

Found by a model that did not write the code.

**How it showed.** After the backup a publisher moved, and removed content at its new address. The restored catalog read the old address to its head, and `catalog open` succeeded.

**Cause.** Workers noted only each publisher's ID, so any head would do.

**Fix.** A note now has the addresses, the last advertisement applied, and the position of that step. A worker announces to a reindexed catalog every note that is newer than the restored files, and the chain must pass that advertisement again. `catalog open` waits until every worker has done so. Publishers that came later are thus followed without a new announce. The cost is a rewrite of the worker's file, at most once a second while chains advance, at about 170 bytes a publisher. A crash can lose the last second of heads, but no address. Files of earlier releases are read as notes with only an ID.

Another model found four faults in the first version:

| Script in `operator/` | Fault | Now |
|---|---|---|
| `reindex-awaits-unapplied-head` | The note had a head that the chain never came to. | It has the last advertisement applied. |
| `closed-index-notes-no-removal` | What a closed index applied was never noted. | It is noted at the opening. |
| `second-reindex-recalls-accepted-loss` | An old note counted as lost in every later reindex. | The opening dates it anew, and `accept-rollback` withdraws its announce. |
| `note-of-silent-publisher-blocks-open` | A publisher that was hidden for silence kept the index closed. | Its note holds only its provider, if that returns. |

**Tests.** `TestOnlyAnAdvertisementThatWasAppliedIsNoted`, `TestAnAcceptedLossKeepsNoLaterReindexClosed`, `TestAnOpeningSparesOnlyLaterBackupsItsNotes`, `TestANoteOfASilentPublisherKeepsNoIndexClosed`, `TestANoteOutlastsARestartAndACatchUpAtTheOldAddress`, `TestAProviderWhoseChainIsShortStaysOutOfAForcedIndex`, `TestAListOfRelease949f21bbIsRead`, `operator/reindex-opens-at-old-address`.
