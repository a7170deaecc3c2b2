# Nodes that could not flush acknowledged what they never stored, and lookups failed

Found by a model that did not write the code.

**How it showed.** With room for the write-ahead log but not for a flush, advertisements were acknowledged, and every bucket that they touched failed at all three nodes. One change of address failed all lookups (`catalog/full-nodes-hide-acknowledged`, `catalog/full-nodes-plain-load`, `store/full-disk-blocks-lookups`).

**Cause.** An overdue flush went before storing what was published, and shared its retry time. So did the drop of damaged slots. A map that took slots away, or a large round, needed a flush to be stored at all.

**Fix.** Storing what is published never needs the disk, and never waits for a write that fails. Slots are dropped afterwards, and version 2 of the note lists them meanwhile. Memory is bounded by fetching no more once 32 MiB cannot be flushed, so ingestion stops there.

**Tests.** `TestWhatIsAcknowledgedOnFullDisksIsServed`, `TestFullDisksThatCannotDropMovedSlotsGoOnServing`, `TestAFullDiskStopsFetchingOnceAFlushIsDue`, `TestSlotsThatWereTakenAwayAreDroppedAfterARestart`, `TestADropThatTheDiskRefusesHoldsUpNothing`, `TestChangesAreAppliedThoughTheyCannotBeSaved`.
