# A restore without a reindex answered for a few seconds from before the last acknowledgements

Found by the simulation, in its first runs of such restores amid faults.

- **Showed:** `TestRestoreWithoutAReindexAmidFaults -seed 3`. The backup was taken while steps awaited publication, and the old catalog went on to acknowledge them. After the restore, nodes answered without them until they were published again.
- **Cause:** No node contradicted the backup, which had every step. Only the publication was missing.
- **Fix:** Such a catalog answers nothing until it has published all that the backup holds.
- **Test:** that one.
