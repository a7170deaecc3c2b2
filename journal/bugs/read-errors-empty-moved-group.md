# Passing read errors made nodes delete the only copies of shards that had moved

Found by a model that did not write the code.

- **Showed:** `record/read-errors-empty-moved-group`. Nodes started while their disks gave EIO for 25 s, and emptied their folders.
- **Cause:** A member's whole log was taken for a copy of everything, but it fills only the slots that the first map gave a node. And a store that did not open was assumed to hold its group's slots, which for a replaced node were none.
- **Fix:** A member that offers its whole log sends the first map with it, and all other slots need [proof from other nodes](../node-deletions.md). A store that does not open is assumed to hold every slot, unless [a list beside it](dead-group-keeps-others-damaged.md) says otherwise or the map has never changed. A proof that stalls for a minute starts over, and a folder whose deletion fails is opened again instead of being deleted later.
- **Cost:** A node that can read neither waits while any other group has no complete node up. If all three stores of an added group are really damaged, it needs the archive or a reindex, as it did before.
- **Tests:** `TestAnAddedGroupOutlastsReadErrorsOnAllItsDisks`, `TestAReplacedNodeWithTheLastCopyOutlastsReadErrors`, `TestAProofThatHasStalledIsNotBelieved`. `TestAFirstGroupWhoseStoresAreAllDamagedIsFilledFromTheWholeLog` guards what worked before.
