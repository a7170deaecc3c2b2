# A relayed gateway whose `--records-mib` is too small fails most lookups, while `/ready` succeeds

Found by a model that did not write the code.

**Cause.** Since it no longer falls back to whole records, a full copy counts as downloaded. `/ready` looks up random hashes, which need no record.

**Open.** No fix has been tried. `clients/small-copy-fails-under-ready` shows it, and is expected to fail.
