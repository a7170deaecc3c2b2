# A reindex forgot an unfinished import that began after the backup

Found by a model that did not write the code.

**How it showed.** A plain `catalog open` succeeded, and the index said that nobody had what was still to be imported.

**Cause.** `Refound` took the imports from the backup only, and `admin/orders` lacked them.

**Fix.** `admin/orders` has the imports, and a reindex takes them from the kept file. The commands that end an import save that file too.

**Cost.** One more row in `admin/orders`.

**Tests.** `operator/import-after-backup-is-forgotten` (also `MODE=backup`), `TestAReindexTakesTheImportsFromTheKeptFile`.
