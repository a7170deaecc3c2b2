# A node deleted its group's last copy by a map that had been cancelled

Found by a model that did not write the code.

- **Showed:** `record/cancelled-mend-deletes-last-copy`. Two nodes of a group failed just before `group mend` traded the third. After `group cancel`, that node had no entries.
- **Cause:** The store applies every map in turn, and dropped slots as soon as one took them away. A node passed over a cancelled map only if it noticed the cancel before that was visible. The leader did not wait for this node, because it judged it by the cancelled map and so logged its group as unserved. `group mend` also took nodes whose disks refused writes for sound.
- **Fix:** [A node keeps and follows such slots until their owners have them](../node-deletions.md). The leader judges a group by the visible map, and plans by sound copies. It takes a map back by itself after 10 s, if that has left a group unable to finish a round.
- **Cost:** The store's note has version 4 and the write-ahead log's records version 3. Earlier ones open. A drop waits for one more round trip.
- **Tests:** `TestNoSlotIsDroppedByAMapThatWasTakenBack`, `TestAGroupsLastNodeThatIsTradedKeepsItsShards`, `TestAManifestOfVersion3Opens`.
