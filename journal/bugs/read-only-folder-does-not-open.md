# A publisher's folder of 949f21bb did not open on a read-only mount

Found by a model that did not write the code. No release had it.

**How it showed.** A process that only served a packed folder failed with "read-only file system".

**Cause.** Records that are not known to be on the disk [are written again](../publisher-folder-damage.md#after-a-failed-sync) before they are served. In a pack of format 1, that is all of them.

**Fix.** A process that may not write compares the page cache with the disk instead, and fails only if they differ.

**Test.** `TestAFolderOpensOnAReadOnlyMount`.
