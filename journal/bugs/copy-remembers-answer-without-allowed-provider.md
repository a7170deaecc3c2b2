# A copy kept a remembered answer that lacked an allowed provider

Found by a model that did not write the code.

- **Showed:** `clients/copy-remembers-answer-without-allowed-provider`: a ready copy said "nobody" for as long as nothing touched the bucket.
- **Cause:** A memo dies when a change touches what it read. Withheld entries were never read, and came by an import, which is no change.
- **Fix:** The one function that writes to the store replaces the memos at every import or drop.
- **Tests:** `TestNoMemoOutlastsEntriesThatCameWithoutAChange`.
