# Old views kept a full group's disks full

Found by a model that did not write the code. No release had it.

**How it showed.** A provider removed 3,000 contexts every 25 s. `group add` moved a third of a full group's data away, and additions went on waiting (`catalog/removal-pins-full-disks`).

**Cause.** The view from before such a removal had come to be kept for 70 s, for requests of `/metadata` that wait. It pins every file, so merges freed nothing.

**Fix.** A removal of contexts keeps no view: [their records are copied](forgotten-removal-shows-old-metadata.md). Ending views sooner on a full disk was tried first. It relieved only some runs, and let `/metadata` forget.

**Cost.** An operator's rebuild still keeps merges from freeing space, for 70 s.

**Test.** `TestOnlyARecentSwapPinsTheStoresFiles`.
