# A reindex forgot that an import was unfinished

Found by a model that did not write the code.

**How it showed.** After the reindex, status asked only for `catalog open`, and lookups then said "nobody" for what was still to be imported. An import into the closed index said "Ready for readers".

**Cause.** `Refound` dropped the list of imports. The import looked at the reindex only if that list had an item.

**Fix.** The reindex keeps the backup's list, and `catalog open` gives it up only with `--force`. An import exits with 1 while the index is closed. So an import that ended after the backup must be run again.

**Tests.** `TestAReindexKeepsAnUnfinishedImport`, `operator/reindex-forgets-unfinished-import`.
