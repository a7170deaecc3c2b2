# Old views kept a full group's disks full

Found by a model that did not write the code. No release had it.

**How it showed.** A provider removed 3,000 contexts every 25 s. `group add` moved a third of a full group's data away, and additions went on waiting (`catalog/removal-pins-full-disks`).

**Cause.** The view from before such a removal had come to be kept for 70 s, for requests of `/metadata` that wait. It pins every file, so merges freed nothing.

**Fix.** A node that has spent its reserve keeps such views for only 10 s.

**Still open.** With that, one run of the script was relieved in 14 s, and another had not been when it was stopped. A node that is short of room but has its reserve still keeps the views.

**Cost.** On such a node, a request that waits longer misses a removed context, as it did in 949f21bb.

**Test.** `TestAFullDiskKeepsNoViewPastAUsualLookup`.
