# Damage to a publisher's folder silently dropped confirmed changes

Found by a model that did not write the code.

**How it showed.** After a flipped bit in the last record, a lost pack or a zeroed sector of an index, saved uploads were never listed, and no error named the file (`publish/damaged-pack-drops-changes`).

**Cause.** Any bad last record was taken for an interrupted write, the highest pack for the last, and an index had no checksum. Reading found more of the kind: a lost `head` started a new chain, and nothing checked a block file, the key or `indexes.json`.

**Fix.** [Packs of format 2](../publisher-folder-damage.md) say how far they were confirmed. A missing pack or `head` is an error. Indexes have checksums, and are rebuilt from their packs. Block files are checked against their CIDs, and the key against its public half. `indexes.json` has checksums.

**Cost.** A write takes two syncs. Release 949f21bb cannot read packs of format 2. At first any write started one, so one run of the new command stopped an older service, as another model showed (`publish/new-command-breaks-old-service`). Now only a service or a full pack does. Each of its indexes is rebuilt once, at the first search for a block that no pack has.

**Tests.** `TestDamageToAConfirmedRecordIsAnErrorAndCutsNothing`, `TestAMissingPackIsAnError`, `TestADamagedIndexIsRebuilt`, `TestDamageInFormat1IsFound`, `TestDamageToAnyFileIsAnErrorThatNamesIt`, `TestWhatAKilledWriterLeftUnsyncedIsWrittenAgainBeforeItIsUsed`. `TestPacksOfFormat1OpenWholeAndGrow` reads what 949f21bb wrote.
