# After a reindex, readers with URLs of replaced nodes got an error for every miss

**Superseded** by [one index for life](../one-index-for-life.md).

Found by a model that did not write the code.

**How it showed.** Two of a reader's three URLs were of nodes that had been replaced. That worked until the catalog was restored with `--reindex`.

**Cause.** The reindex dropped the list of retired URLs, by which readers know that those are no other index's.

**Fix.** It keeps the list, and `admin/orders` has it too.

**Tests.** `TestAReindexKeepsTheKnownURLsAndThePause`, `operator/reindex-forgets-retired-urls`.
