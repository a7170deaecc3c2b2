# After `catalog open --force` has left a provider out, a second reindex from the same backup can list its removed content

Found by a model that did not write the code.

**Cause.** `chainNote.opened` overwrites the worker's noted head, although the provider is still held for it.

**Open.** No fix has been tried. `operator/forced-open-erases-noted-removal` shows it, and is expected to fail.
