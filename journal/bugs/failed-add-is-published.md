# An `Add` that failed was published all the same

Found by a model that did not write the code.

**How it showed.** While some syncs of the folder failed, content was listed whose `Add` had returned an error (`publish/failed-add-is-published`).

**Cause.** `head`, or a new pack, was renamed into place before the folder's sync failed.

**Fix.** Turning to packs and starting a pack no longer carry a change, so they may fail at any step. A record that fails to sync is cut off, and that is synced. A new `head` may have been served already, so it is written again. If the second step fails too, the error is an `*UnknownOutcomeError`. It costs a few syncs for each pack.

**Tests.** `TestAFailedPublishAddsNothingOrSaysThatItMayHave`, `TestAnAppendThatFailsToSyncSavesNothingOrSaysThatItMayHave`.
