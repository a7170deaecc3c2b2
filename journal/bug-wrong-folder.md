# A wrong --dir deleted other programs' files

**Found by** a model that did not write the code (`operator/wrong-dir-deletes-files`).

**How it showed.** A worker whose `--dir` held a `spool/`, as /var does, deleted it, and the old files in `keys/`. A node deleted `trash/`.

**Cause.** No role asked whose its folder was.

**Fix.** An empty file, such as `HUSHDEX.node`, marks each folder. A process takes a folder that has its own mark, or no file at all, or no mark and a file that only its role makes. The last rule is how the folders of earlier releases and restored ones get their marks. It refuses any other, and names a file in it. The script's set-up needed the cluster to start, so it now requires the refusal as well as the files.

**Tests.** `TestAFolderIsEmptyOrItsRolesOwn` and `TestAProcessRefusesAnothersFolder` in `process`. The upgrade tests open the folders of 92966d8.
