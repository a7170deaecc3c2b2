# The cure that status named for rolled-back members did not work

Found by a model that did not write the code.

- **Showed:** `rollback/newer-disk-cure-fails`. Status said to put back a member's newer disk. Beside the two rolled-back members, that left the cluster down, and could make them panic.
- **Cause:** The rolled-back members had gone on, so two logs had different entries under the same terms and indexes, which Raft takes for equal.
- **Fix:** Status and the manual say to stop all members and empty the others first, which works.
- **Later:** [The mix is refused](parted-logs-mix.md).
- **Test:** the script, which does as status says.
