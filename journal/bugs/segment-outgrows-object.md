# With millions of denials, `content allow` stopped all changes

Found by a model that did not write the code.

- **Showed:** `operator/allowed-list-outgrows-segment`: the segment was too large to write, in the leader and in `restore --until`.
- **Cause:** An allow's runs are in its change and not in its data, and three places counted only the data.
- **Fix:** `archive.EncodedSize` counts an entry as it is encoded, for all three.
- **Cost:** Each entry's runs are searched for twice more.
- **Tests:** `TestEntriesAreCountedAsTheyAreEncoded`.
