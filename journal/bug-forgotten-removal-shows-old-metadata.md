# After a rebuild and 32 MiB of removals within 70 s, `/metadata` can give a removed context's earlier metadata

Found by a model that did not write the code.

**Cause.** The last record is forgotten, and the view from before the rebuild answers in its place.

**Open.** No fix has been tried. `tools/forgotten-removal-shows-old-metadata` shows it, and is expected to fail.
