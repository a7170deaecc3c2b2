# A change of members could leave no working majority

Found by a model that did not write the code.

- **Showed:** `catalog/member-change-counts-the-dead`, with a dead member or a full one.
- **Cause:** Any word in the last 4 s counted.
- **Fix:** A change starts with an empty entry. It counts the members that have stored that and say that they vote and write, and checks both halves of a replacement before the first.
- **Test:** `TestChangeCountsOnlyMembersThatCanWriteNow`.
