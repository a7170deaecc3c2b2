# Lists lost rows without a word

**Found by** models that did not write the code (`publish/json-manifest-loses-rows`, `publish/first-row-taken-for-header`, `publish/deny-drops-labelled-rows`, `clients/list-rows-dropped`).

**How it showed.** A JSON map with a key such as `/` or `hashbrown` gave one row of 50. A first row with a damaged URL was taken for a header. Rows with labels above `---` were taken for a denylist's header. `publish --replace` then withdrew the rest and `content deny` left it served, both with exit status 0.

**Cause.** Each reader guessed what a line or field was, and never looked at what its guess threw away.

**Fix.** One test, `mentionsHash`, is put to everything that a reader passes over: titles, headers, comments, other cells, other fields. What looks like a hash there is an error, unless it is the row's own or one of the few rules in the manual leaves it out. A header that is only guessed is reported as a title is. The property test then found two more: a quoted `#` after a rule, and `CID - CID` read as a folder of `ipfs ls`.

Another model that did not write the fix found that it knew only the usual CIDs (`clients/lists-drop-unusual-cids`). It now also asks the parser about every long word.

**Cost.** Reading 300,000 rows takes 1.3 to 1.6 times as long (one run of each of five layouts, on a busy machine). Some lists that were read by a guess are refused, with their line.

**Tests.** `TestNoHashIsDroppedInSilence`, and new cases in the tables of `hashlist`.
