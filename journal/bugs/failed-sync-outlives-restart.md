# After a failed sync and a restart, a power cut took all that was confirmed since

**Found by** a model that did not write the code.

**How it showed.** The members' thinly provisioned volumes were full for a few seconds, and the members were restarted. They were Healthy. After a later power cut, five acknowledged uploads and a takedown were gone (`store/failed-sync-outlives-restart`).

**Cause.** After a failed writeback, Linux keeps the pages, marks them clean, and reports the error once. The next process read those records from the page cache, and took its own sync, which had nothing to write, for proof. Once the cache was gone they were a hole, at which the log was cut. Nodes use the same log. Pebble reads its manifest in the same way, though it mostly writes a new one as it opens.

**Fix.** `diskio.Settle` compares what plain reads of a file give with what direct reads give, writes again what differs, syncs, and compares again. A start does that to every segment of a log, and to Pebble's manifest. It also mends a hole that an earlier release built on, for as long as the cache still has the bytes. If there is no room for that, the member keeps its files and takes no part, as when it cannot read them.

**What failed first.**

| Attempt | Result |
|---|---|
| Read the log with `O_DIRECT`, and cut what the disk lacks | ext4 had failed to convert the preallocated extents, and gave EIO for them until the next mount. No member could open its log. |
| On EIO, evict the pages and read again | Plain reads then gave EIO too. That had destroyed the only readable copy. |

**The other files that servers sync.**

| File | Why a failed sync cannot mislead a start |
|---|---|
| A node's data files, and Pebble's | A manifest names one only after its sync has succeeded. |
| A node's manifest, a worker's notes, backups, `admin/orders`, objects in an archive folder | Each is a new file, renamed only after its sync has succeeded. |
| `COMPLETE`, the panel's name, a folder's mark | They are empty. A file system that cannot log a name keeps it for the next sync, or stops taking writes. |

**Cost.** A start reads its log twice.

**Tests.** `TestAStartBuildsOnNoRecordWhoseSyncFailed`, `TestAStartBuildsOnNoFlushWhoseSyncFailed`.
