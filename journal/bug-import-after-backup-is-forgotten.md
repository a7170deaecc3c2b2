# A reindex forgets an unfinished import that began after the backup, and opens without that content

Found by a model that did not write the code.

**Cause.** `Refound` takes the imports from the backup only, and `admin/orders` lacks them.

**Open.** No fix has been tried. `operator/import-after-backup-is-forgotten` shows it, and is expected to fail.
