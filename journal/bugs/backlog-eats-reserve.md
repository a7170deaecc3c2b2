# Advertisements that waited used up a full group's reserve before `group add` could relieve it

Found by a model that did not write the code.

- **Showed:** `record/backlog-eats-reserve`. Providers had more to ingest than three disks held. After `group add` the old nodes stayed full, and nothing was acknowledged.
- **Cause:** A full node logs all that comes before a new shard map, and a move takes three maps. The backlog, of up to 64 MiB, had no regard for a small disk's reserve, and each publication let another into the log.
- **Fix:** A node reports that it has spent its reserve. While that leaves its group no majority that can log, the catalog admits only steps of up to 4 KiB, and status says why. That alone did not mend the script, since the first backlog took the whole reserve. So a node with a disk under 2 GiB also bounds the backlog, to an eighth of its reserve.
- **Tests:** `TestNoBulkDataIsAdmittedWhileAGroupIsFull`, `TestNoMoreIsUnpublishedThanTheSmallestReserveTakes`.
