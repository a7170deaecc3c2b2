# On disks of tens of MiB, one step could take the reserve, so `group add` did not relieve them

Found by a model that did not write the code.

- **Showed:** `record/full-small-disks-outlast-add`, in 1 run of 15. The move ended, but two old nodes lacked the room to drop its shards.
- **Cause,** from the arithmetic and not from a trace: a reserve of 6 MiB allows 0.75 MiB to be unpublished, but one step more always goes in. A step has up to 2 MiB, which is written twice.
- **Fix:** The leader has workers cut their steps to what the smallest reserve allows. A spent reserve is also [made again sooner](relieved-group-stays-full.md). The script then held in 18 runs of 18, which is too few to prove the cause.
- **Cost:** Smaller steps, on nodes' disks of under about 500 MiB.
- **Test:** `TestWorkersCutStepsToTheSmallestReserve`.
