# A mount that hung on one node stopped every copy, and status was Healthy

Found by a model that did not write the code.

- **Showed:** `operator/hung-node-mount-stalls-copy`: `archive snapshot` never ended, also when the members' mount hung.
- **Cause:** The leader timed a node's silence and not its progress, and a folder that hangs gives no error.
- **Fix:** After 15 s without a stored part, the piece goes to another node as well, and the first to finish counts. So a slow node loses no work. Status names a node that holds up the copy, and a store that has not answered the leader for 15 s.
- **Cost:** Below 270 KiB/s for each node, a piece may be written up to three times.
- **Tests:** `TestACopyForTheArchiveEndsAlthoughANodesMountHangs`, `TestAStoreThatHangsIsAProblem`.
