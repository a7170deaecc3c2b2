# Blocks of another node's file passed their checksums, and read as absence

**Found by** a model that did not write the code (`store/foreign-blocks-served-as-absent`).

**How it showed.** One entry file of a running node was overwritten in place with the same-named file of another group's node. A few blocks had the offset and length of a foreign one, and passed. Their hashes read as "nobody has it", and a merge made that permanent.

**Cause.** A block's checksum named the file's number and the offset, and all stores number their files alike. A record's named only its generation, so an older version of it passed too.

**Fix.** Format 3 of the store gives each file a random salt, which the manifest holds and every block's and record's checksum includes. It is of the file and not of the store, so that a copy of the same store that went its own way fails too. Files of earlier formats have no salt, so they are all due for a merge: at first we left them, and the bulk of an upgraded store would have stayed so for good. Until then, a block's first key must lie in its cell, and a bad block beside a bad index condemns the whole file.

**What remains.** Until an unsalted file is rewritten, a block from a peer of the same group can pass until any other block of that file fails or the scrub reaches it.

**Tests.** `TestAnotherStoresBlocksAreNeverServed`, `TestAnotherStoresRecordsAreNeverServed`, `TestAFileWithAnotherIndexIsGivenUpWhole`, `TestFilesWithoutASaltAreRewritten` and `TestFormat2OpensWhole` in `filestore`.
