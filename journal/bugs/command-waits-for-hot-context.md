# `publish` times out beside a context that is replaced all the time

Found by a model that did not write the code.

**Cause.** `Settle` returns once all that the folder had advertised is in force, or overtaken by a change that is. A context that is replaced faster than the index acknowledges never gets that far.

**Open.** Leaving other runs' replacements out would let a run exit with 0 while replaced content is listed. A cure has to finish such a context, which means keeping a first stage until it is acknowledged. That has not been tried. `publish/command-waits-for-hot-context` shows it, and is expected to fail.
