# A leader wrote the archive's table to a bare mount point

Found by a model that did not write the code.

- **Showed:** `operator/inner-volume-takes-table`. `table/` was a volume of its own, which one member had not mounted. It copied the table to its own disk, and deleted the log that the real copies needed. `archive verify` passed, and no other machine could restore.
- **Cause:** Only the top folder and links were checked for being mounted.
- **Fix:** A writer that finds a subfolder on another device puts `.keep` in it, and a note such as `.keep-table` beside it. Every call on a subfolder that has the note and lacks the file fails. Marking every subfolder would also stop an archive whose lost copies the leader can simply make again.
- **Limit:** A volume has no note until a process of this release that has it mounted writes to the archive. A bind mount of the same file system gets none.
- **Test:** `TestTheBareMountPointOfAnInnerVolumeIsNeitherReadNorWritten`.
