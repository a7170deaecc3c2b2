# A title, a column named `piece_cid` or a defanged URL made a list mean other content

**Found by** a model that did not write the code (`publish/lists-read-wrong-part`).

**How it showed.** With exit 0, `content deny` left the second CID of each row served under the title "Takedown CIDs, March", denied the pieces of `root,piece_cid`, and took down the whole root for `https://CID.ipfs.dweb[.]link/page.html`.

**Cause.** Any name with "cid" in it excused the other columns' hashes. A bracket ended a word, so the path was dropped as plain text.

**Fix.** Only a column or field that is named exactly `cid`, `multihash`, `hash` or `ref` excuses others. Beside a looser name, another hash is an error. A URL stays whole across a bracket if a path follows.

**Cost.** A table such as `root_cid,parent` with a CID in both needs its column renamed.

**Test.** Rows of `TestReadNamesTheRowThatItCannotUse` and `TestDenylistRules`.
