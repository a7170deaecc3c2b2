# `archive verify --archive` exits with 2, not 1, if the whole folder `log/` is gone

Found by a model that did not write the code.

**Cause.** A missing mark of the archive counts as a store that could not be read. No release had it.

**Open.** No fix has been tried. `operator/verify-calls-lost-log-unanswered` shows it, and is expected to fail.
