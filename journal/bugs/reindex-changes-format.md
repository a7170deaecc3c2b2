# A reindex changed the index's format

Found by a model that did not write the code.

- **Showed:** `operator/reindex-changes-format`.
- **Cause:** The restore dropped the format, and the new founding took the leader's flag.
- **Fix:** The restored state keeps it.
- **Test:** `TestReindexKeepsTheFormat`.
