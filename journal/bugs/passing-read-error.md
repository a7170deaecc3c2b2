# A read error that passed made a group delete its only copies

Found by a model that did not write the code.

**How it showed.** Reads failed for 10 s on the three nodes of a group, with no byte changed. Each deleted its store, and only a reindex was left (`store/passing-read-error-destroys-group`). With ENODATA in place of EIO, a file that stayed unreadable was never repaired (`store/media-error-never-repaired`). Damage found at start-up was not counted (`operator/corruption-alert-misses-start`).

**Cause.** One EIO, and no other error, counted as damage. A node dropped slots or its store at once, without asking whether anybody could supply them.

**Fix.** A node stops serving what a failed file holds, keeps it, and reads it again every 2 s. A refused read counts as damage after 15 s. Even then [nothing is deleted until its replacement is proved](../replacing-data.md). One list of errors serves the store and both logs.

**Tests.** `TestAGroupOutlastsReadErrorsOnAllItsDisks`, `TestAPassingReadErrorCostsNoFile`, `TestDamagedSlotsAreKeptUntilAnotherNodeProvesThem`, `TestAFileThatCouldNotBeReadIsUsedAgain`, `TestPromisesHoldWhileDisksRefuseReadsAndFlushes`.
