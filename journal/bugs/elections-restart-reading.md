# Frequent elections kept a large copy from ever counting

Found by a model that did not write the code.

**How it showed.** If no leader lasted as long as it takes to read a copy of the entries back, the copy got no manifest, and no old copy was deleted.

**Cause.** How far the reading had come was only in the leader's memory.

**Fix.** Every 5 s the reader leaves a bookmark in the copy's folder, and deletes the last. The next leader goes on from there, and lists the parts before it. A bookmark counts for 12 hours, and is deleted once the reading has served its purpose. It costs two small requests every 5 s, and none for a small copy. A copy of the table is of one member's state, so writing that still starts over.

**Tests.** `TestLeadersWithShortTermsFinishACopyAndDeleteTheOldOne`, `TestABookmarkHidesNeitherALostPartNorDamageOfLongAgo`.
