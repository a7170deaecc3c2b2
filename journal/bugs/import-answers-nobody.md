# Content that an import had not read yet looked as if nobody had it

Found by a model that did not write the code.

**How it showed.** Readers got empty answers while `provider import` ran. Without `--earlier` it also exited with 0, although it would not call the index ready.

**Cause.** Only the manual kept readers away, and the exit status looked only at the listed heads.

**Fix.** An import into an index with no provider logs a record that stops lookups. A run that finds the index ready opens it, and only such a run exits with 0. The record names the other indexer, since in a first version one import opened the index for all (`operator/second-import-opens-first`). A script must now give `--earlier`. `catalog open` gives the import up. An index that already has content stays open, since it has readers of its own.

**Tests.** `TestAnotherIndexersProvidersAreImported`, `TestAnEmptyIndexOpensOnlyOnceEveryImportIsComplete`, `TestAnImportIsNotReadyWithoutEarlierPublishers`, `operator/import-answers-nobody`.
