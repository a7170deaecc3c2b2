# An emptied volume was called unmounted

Found by a model that did not write the code.

- **Showed:** After `rm -rf ARCHIVE/*`, a new cluster did not start. No release had this.
- **Cause:** The note of a volume stayed, and the file that it calls for was deleted.
- **Fix:** A folder on another device is mounted, whatever it holds.
- **Test:** `TestTheBareMountPointOfAnInnerVolumeIsNeitherReadNorWritten`, and `operator/emptied-volume-is-called-unmounted`.
