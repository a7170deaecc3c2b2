# An orderly restart forgot the removals that had left no tombstone

Found by a model that did not write the code.

- **Showed:** While [removals leave no tombstones](../tombstones.md), `/metadata` gave 404 within their 70 s once every node of the group had restarted. go-libipni's reader could then miss content that moved.
- **Cause:** Nodes kept those records only in memory.
- **Fix:** A node that stops writes them to `data/removed`, and its next start reads and deletes that file. The store's format is unchanged. The file is ignored if the store has gone further, as it may under an earlier release. Time spent stopped does not count toward the 70 s.
- **Cost:** A stop in format `ipni` writes up to 64 MiB more, without a sync.
- **Left:** A crash, a stop of an earlier release, a disk with no room for the file, over 64 MiB of records, and a rebuild's swap under rules 6. Only a crash has a test, `TestKnownIssueARemovalWithoutATombstoneIsForgottenIfAllItsNodesCrash`.
- **Tests:** `TestARemovalWithoutATombstoneOutlastsOrderlyRestarts`.
