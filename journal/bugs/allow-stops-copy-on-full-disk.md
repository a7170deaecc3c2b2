# An allow stopped a copy whose disk was full

Found by a model that did not write the code.

- **Showed:** `clients/allow-stops-copy-on-full-disk`: 8 s after `content allow` of one hash, the copy answered 0 of 100 other lookups.
- **Cause:** Dropping the slot is a flush. Its failure closed the store, which hid the last whole view.
- **Fix:** The drop fails as any flush does: the copy reports it, goes on following, and tries again at the next head.
- **Left:** If the disk is still full after 54 s, the copy refuses, since it cannot store the allowed entries.
- **Test:** `TestAnAllowOnAFullDiskLeavesLookupsTheirLastWholeState`.
