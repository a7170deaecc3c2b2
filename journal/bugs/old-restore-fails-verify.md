# A sound archive was refused after a restore by an earlier release

Found by a model that did not write the code.

**How it showed.** Release 949f21bb had restored a catalog, and so dropped a command that was never confirmed. After the upgrade and a new copy of the table, `archive verify --archive` and the next restore failed, and named `admin/orders`.

**Cause.** That release recorded no ancestors. Once a restore no longer replayed its takeover, nothing said that the file's catalog had come before it.

**Fix.** A catalog that was never restored comes before every other of its cluster, and the table says where the last restore went on. A file of that first catalog is excused if it shows nothing confirmed past there. One of a catalog that 949f21bb had itself restored may be a rival's, and is still refused by name.

**Tests.** `TestWhatAdminOrdersSaysOfAnArchiveDependsOnWhoSavedIt`, `operator/accepted-restore-fails-verify MODE=upgrade RECOPY=1`.
