# A restore without a reindex answered for a few seconds from before the last acknowledgements

Found by the simulation, in its first runs of such restores amid faults.

- **Showed:** `TestRestoreWithoutAReindexAmidFaults -seed 3`. The backup was taken while steps awaited publication, and the old catalog went on to acknowledge them. After the restore, nodes answered without them until they were published again.
- **Cause:** No node contradicted the backup, which had every step. Only the publication was missing.
- **Fix:** Such a catalog answers nothing until it has published all that the backup holds.
- **The same mistake:** Members that were all rolled back to such a moment did likewise. Each node reports the newest position that it knows to be published, and the leader lets none answer until its own log says so.
- **If every node has forgotten that publication too,** [the round stays in doubt](rollback-before-publication.md).
- **Tests:** that one, and `TestRollbackOfOnlyAPublicationShowsNoPast`.
