# A missing log file stopped all trimming

**Found by** a model that did not write the code (`store/missing-log-file-stops-trimming`).

**How it showed.** The oldest log file of a running node or member was deleted. Its log then grew without end.

**Cause.** `TrimBefore` failed on a file that was not there, and kept the segment for the next try.

**Fix.** A file that is gone counts as deleted. Erasing a corrupt log goes through the same call.

**Test.** `TestTrimmingPassesAMissingFile` in `wal`.
