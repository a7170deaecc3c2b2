# The reindex of an index made by `--until` can wait for a publisher that only the original had, until `catalog open --force`

Found by a model that did not write the code.

**Cause.** The worker no longer recalls its note of that publisher, but still lists it as read.

**Open.** No fix has been tried. `operator/branch-reindex-awaits-originals-publisher` shows it, and is expected to fail.
