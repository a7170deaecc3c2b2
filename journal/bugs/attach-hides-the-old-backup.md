# Attaching an archive again hid its old backup before there was a new one

Found by a model that did not write the code.

**How it showed.** An archive was detached and attached at the same URL, and the members were lost before the table had been copied. `catalog restore --reindex` found no copy, although the earlier one was sound.

**Cause.** The restore looked only at the newest segment's attachment.

**Fix.** With `--reindex` it goes back to the last attachment that has a copy, and treats that as a detached archive. It costs nothing otherwise.

**Tests.** `TestAnAttachLeavesTheOldBackupUntilItHasACopy`, `operator/attach-hides-the-old-backup`.
