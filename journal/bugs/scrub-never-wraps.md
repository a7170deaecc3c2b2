# Under steady ingestion the scrub never came back to older files

**Found by** a model that did not write the code (`store/scrub-never-wraps`).

**How it showed.** A changed bit in an older file was not found in three minutes, in which the scrub read the store's size twice.

**Cause.** A pass ended only when no file had a higher number, and merges made files faster than the scrub read them.

**Fix.** A pass takes the files that were there when it began.

**Test.** `TestAScrubsPassEndsWhileFilesKeepComing` in `filestore`.
