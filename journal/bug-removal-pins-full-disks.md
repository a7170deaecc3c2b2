# Old views kept a full group's disks full

Found by a model that did not write the code. No release had it.

**How it showed.** A provider removed 3,000 contexts every 25 s. `group add` moved a third of a full group's data away, and additions went on waiting (`catalog/removal-pins-full-disks`).

**Cause.** The view from before such a removal had come to be kept for 70 s, for requests of `/metadata` that wait. It pins every file, so merges freed nothing.

**Open.** Keeping such views for only 10 s once the reserve is spent did not relieve the group, and was undone. The 70 s stay, since they prevent a wrong answer. The script is expected to fail.
