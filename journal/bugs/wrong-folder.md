# A wrong --dir deleted other programs' files

**Found by** a model that did not write the code (`operator/wrong-dir-deletes-files`).

**How it showed.** A worker whose `--dir` held a `spool/`, as /var does, deleted it, and the old files in `keys/`. A node deleted `trash/`.

**Cause.** No role asked whose its folder was.

**Fix.** An empty file, such as `HUSHDEX.node`, marks each folder. A process takes a folder that has its own mark, or no file at all, or no mark, a sign of its role and nothing foreign in the subfolders that it clears. The last rule is how the folders of earlier releases and restored ones get their marks. It refuses any other, and names a file in it. The script's set-up needed the cluster to start, so it now requires the refusal as well as the files.

**The first fix was wrong three times,** as another model that did not write it showed. One file that looked like a worker's made a whole foreign folder the worker's (`operator/lookalike-folder-taken`). A real worker's folder with no key file was refused (`operator/old-worker-folder-refused`). A front that was refused a node's folder left its mark there (`operator/refused-front-locks-node-out`). Hence the rule about cleared subfolders, and one mark for fronts and nodes.

**Tests.** `TestAFolderIsEmptyOrItsRolesOwn` and `TestAProcessRefusesAnothersFolder` in `process`. The upgrade tests open the folders of 92966d8.
