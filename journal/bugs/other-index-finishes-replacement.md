# A service finished a replacement that another index was waiting at

Found by a model that did not write the code.

**How it showed.** One folder served two indexes. The second skipped a first stage that passed its quota, and lost the content that was to stay (`publish/other-index-finishes-replacement`).

**Cause.** Since `Run` finishes replacements, the first index's service added the later stages on that index's word.

**Fix.** A temporary context's ID ends in a salted hash of the ingest URL that it was begun for. `Run` finishes only those of its own index, under any of its URLs. One of an earlier release is finished only if the folder has one index. The ID keeps its form, so nothing else changes.

**Tests.** `TestRunLeavesAReplacementToTheIndexThatItWasBegunFor`.
