# A restore did not wait for nodes that joined after its backup

Found by the model that built [terms](terms.md). It is fixed in part.

- **Showed:** `rollback/latecomers-outlive-restore`. A group that was added after the backup was left running, against the manual's first step. It showed content whose removal the restored catalog had acknowledged, for up to 35 s from the old catalog's end.
- **Cause:** The restored catalog waited out only the processes that the backup lists.
- **Fix:** A restore with a reindex also waits 40 s on any sign that the nodes have changed: the map in the file of `--keep` has a node that the backup lacks, or such a process reports.
- **Still open:** There is no sign if the restore runs on just the backup's processes and no later map was saved, nor if the backup is of release 202b94c or earlier. A restore without a reindex looks for none. The script's plain form shows the first case, and is expected to. Only a wait of 40 s in every restore would close it.
- **Tests:** `TestWithoutTheCatalogARestoreWaitsOutNodesThatJoinedLater`, `TestARestoreSuspectsLatecomersByTheNewestMap`, and the script with `SIGN=orders` and `SIGN=nodes`.
