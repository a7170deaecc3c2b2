# Each failed rename left a whole flush on the disk

**Found by** a model that did not write the code (`store/failed-rename-fills-disk`).

**How it showed.** Renames failed for 20 s on one node. Two retries a second filled its disk, and it stayed out of service after the fault had passed.

**Cause.** After a failed rename a crash may leave either manifest, so the new files were kept. Only the next start deleted them.

**Fix.** The store remembers such files, and deletes them once any manifest has been written. A flush or merge first writes the present manifest again, and makes no file if that fails. Imports whose `Apply` fails are deleted too.

**Test.** `TestFailedRenamesLeaveNoPileOfFiles` in `filestore`.
