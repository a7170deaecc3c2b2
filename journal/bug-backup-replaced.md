# A backup of another or an older catalog replaced the only good one

Found by a model that did not write the code.

- **Showed:** `tools/backup-replaced-by-empty-index`: the daily backup ran after the members had lost their disks. `operator/drill-replaces-orders`: a drill replaced the `admin/orders` of production.
- **Cause:** `backup` never read what it replaced. `admin/orders` was renamed in silence, and any restored cluster counted as newer than the one that it came from.
- **Fix:** A file is replaced only by a state that descends from it. A restore records how far it kept each earlier cluster. Orders that may not replace the file go beside it. A catalog that the nodes contradict gives no backup.
- **Test:** `TestFileIsReplacedOnlyByALaterStateOfItsCluster`, `TestRestoreSucceedsOnlyWhatItKept`.
