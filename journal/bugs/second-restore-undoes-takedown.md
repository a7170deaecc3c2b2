# A second restore undid takedowns that admin/orders knew of

Found by a model that did not write the code.

**How it showed.** A catalog was restored, took content down, and was lost. It was then restored from a store that had lost its newest objects, or from the archive's former URL. The command succeeded, and the content was back.

**Cause.** Each restore takes a random writer's ID. The checks passed over any file of another writer, since they could not tell a successor from a predecessor.

**Fix.** [Writers record their ancestors](../order-of-restores.md). A descendant's file shows that the archive is incomplete. Any other writer's file stops the restore if it has commands that the archive lacks and that may have been confirmed. `--reindex` and `--until` make the same check. It costs 16 bytes in each segment for every past restore.

**Tests.** `TestWhatAdminOrdersSaysOfAnArchiveDependsOnWhoSavedIt`, `rollback/second-restore-undoes-takedown`.
