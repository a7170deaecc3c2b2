# A backup of another or an older catalog replaced the only good one

Found by a model that did not write the code.

- **Showed:** `tools/backup-replaced-by-empty-index`: the daily backup ran after the members had lost their disks. `operator/drill-replaces-orders`: a drill replaced the `admin/orders` of production.
- **Cause:** `backup` never read what it replaced. `admin/orders` was renamed in silence, and any restored cluster counted as newer than the one that it came from.
- **Fix:** A file is replaced only by a state that descends from it. A restore records how far it kept each earlier cluster. Orders that may not replace the file go beside it. A catalog that the nodes contradict gives no backup.
- **Test:** `TestFileIsReplacedOnlyByALaterStateOfItsCluster`, `TestRestoreSucceedsOnlyWhatItKept`.

A model that did not write the code broke this fix in three ways.

- **`operator/fork-replaces-orders`:** A drill without a reindex, or a rollback, passed the position of a takedown and replaced the files that alone had it. Positions cannot compare two histories. The table counts the orders that each leader has noted, and a state succeeds a file or a note only if it has all of its orders. Files of release 202b94c have no counts, and are compared by position. `TestForkThatPassesAnOrderDoesNotSucceedIt`.
- **`operator/drill-order-replaces-orders`:** A drill's own orders replaced production's. A drill does contain the file that it came from, so no history tells it from the real restore, but its addresses do. A restored catalog replaces an earlier cluster's file only if it has one of its nodes' addresses. After a real restore on new addresses, the operator moves the files away once. `TestDrillReplacesNoFileOfTheClusterThatItCameFrom`.
- **`operator/backup-of-closed-index-blocks-remedy`:** Once a restored index had been backed up, the orders that it lacked were refused as older. `--keep` takes a file that is later than what that restore kept, if no order was given since. `TestBackupOfARestoreTakesTheOrdersThatWereLeftOut`, `TestOrdersThatARestoreLeftOutAmendItsBackup`.
