# A node whose records took longer to copy than the log was retained started again without end

Found by a model that did not write the code.

**How it showed.** Under load and over a slow link, an empty node threw its records away twice in 100 s (`rollback/records-copy-never-ends`).

**Cause.** It followed no log while it copied the records, so the catalog trimmed past the position that it was to replay from.

**Fix.** Once the providers are through, the node stores the log between pages. A page may then be older than the store, so the node leaves out the contexts that the log has written or removed since the first page.

**Test.** `TestANodeFollowsTheLogWhileItCopiesRecords`.
