# A pair or group that was cut off answered from the past without end

**Found by** a model that did not write the code (`rollback/cut-pair-shows-past`, `rollback/group-outlives-restore`).

**How it showed.** Once the cluster went on with second processes, a replacement or a restore, the old nodes stayed ready, denied new content and showed removed content.

**Cause.** Peer leases renewed for ever, and the catalog took a new process for proof that the old one had ended.

**Fix.** Peer leases need [a term](../terms.md), which the catalog waits out.

**Tests.** `TestWithoutTheCatalogAPairIsOutlived`, `TestWithoutTheCatalogAWholeGroupIsOutlived` and `TestWithoutTheCatalogARestoreWaitsOutTheOldNodes` in `sim`.
