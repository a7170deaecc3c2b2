# A restore dropped the settings that an older program had not saved

Found by a model that did not write the code.

- **Showed:** `operator/old-backup-drops-settings`. The daily backup still ran ab2859b0's program, and rewrote `admin/orders`. After a restore with that file, a closed index was open.
- **Cause:** A program saves only the key spaces that it knows, and the file did not say which. The restore took a space that was left out for an empty one.
- **Fix:** The file lists the prefixes that it covers, and a restore refuses it if the backup has policy outside them. A file without the list is from a release up to 7273c2bc, and can lack only the settings. Those are rebuilt from its history of commands, which every such release saved.
- **Test:** `TestOrdersThatLeaveOutAPartOfThePolicyUndoNoneOfIt`.
