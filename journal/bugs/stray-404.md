# One false 404 made the leader delete a copy or a segment

Found by a model that did not write the code.

- **Showed:** `operator/stray-404-deletes-objects`: going back in time failed. With `MODE=segment`, a late deletion left a hole in the log.
- **Cause:** Any 404 counted as absence. The log's writer and `StoreKey` deleted a name, and then used it again.
- **Fix:** Only a listing confirms an absence, and damage takes two reads. An unreadable manifest stops expiry. [Nothing is deleted to be written again](../archive-deletions.md).
- **Cost:** Two more requests for each object that is missing. Segments gain an optional field.
- **Tests:** `TestAFalseNotFoundDeletesNothing`, `TestAnUnreadableManifestStopsExpiryWhileTheHistoryMayNeedIt`, `TestADamagedKeyIsReplacedWithoutADeletion`, `TestNoLogGoesOnFromASegmentOfItsLostEnd`, `TestALossThatAWriteFindsIsMendedWithoutADeletion`.
