# An import said that it was ready although content was missing

**Found by** a model that did not write the code (`operator/import-ready-despite-skips`, `operator/import-ready-behind-stale-head`, `operator/import-rerun-says-ready`).

**How it showed.** It said so after a skip had lost most of a chain, behind a stale head, and on a second run with nothing changed.

**Cause.** Skips were not counted. An idle chain was taken to have the listed advertisement. The first run's own denial of a blocked publisher was taken for the operator's.

**Fix.** A chain that is cut by a missing advertisement is not ready, and other skips are named. The listed advertisement must have been seen applied. A blocked publisher's providers stay missing. A rerun also leaves a revoked publisher alone, and a block takes two answers of 404.

**Test.** `TestAnImportIsReadyOnlyWithWhatTheOtherIndexerHas`, `TestARerunOfAnImportKeepsWhatWasDecided`, `TestOneNotFoundIsNoBlock`.
