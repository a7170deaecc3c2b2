# After a drill, a sound archive was refused

Found by a model that did not write the code.

**How it showed.** An index made by `restore --until` saved `admin/orders` in the spare copy of the credentials. A real restore with that copy then demanded `--reindex`, and named no file.

**Cause.** Going back in time and a reindex left the same lineage, and a reindex means that the cluster has left its archive.

**Fix.** The lineage now lists the clusters that a separate index was made from, and a file of that index says nothing about them. A file of release 949f21bb, or of a drill that used `--reindex`, cannot be told from a real reindex. The restore still refuses it, and names it. The cost is one more row.

**Tests.** `TestWhatAdminOrdersSaysOfAnArchiveDependsOnWhoSavedIt`, `operator/drill-blocks-real-restore`.
