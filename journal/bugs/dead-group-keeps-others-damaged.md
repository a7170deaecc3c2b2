# While one group was down, no front or other node replaced a store that did not open

Found by a model that did not write the code.

- **Showed:** `record/dead-group-keeps-others-damaged`. No release had this: it came with [the proof before deleting a folder](../node-deletions.md).
- **Cause:** Such a store was assumed to hold every slot, so its deletion waited for a node of every group.
- **Fix:** A front holds none. A node lists its store's slots in `data/slots`, with a checksum. It removes that file before the store gains a slot, and writes it after the next flush, so the list is never too short. Only a node that cannot read it assumes every slot.
- **Cost:** One small file, and a sync of the folder when a node gains slots.
- **Tests:** `TestADamagedStoreIsReplacedWhileAnotherGroupIsDown`. `TestKeptSlotsOutlastReadErrors` guards what the wait was for.
