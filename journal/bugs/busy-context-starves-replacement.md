# A replacement never ended while its context was being added to

Found by a model that did not write the code.

**How it showed.** At 100 uploads a second, the old content was still listed after 90 s (`publish/busy-context-starves-replacement`).

**Cause.** Each addition also goes to the temporary context, and a stage needed a verdict on all of those, of which the newest never had one.

**Fix.** A stage is decided from the chain as far as it was awaited. Additions since then do not hold it back, and the second stage repeats them too. If the operator skips only the temporary copy of such a last addition, its content is unlisted from the target's removal until it is added again.

**Tests.** `TestAReplacementEndsWhileItsContextIsAddedTo`.
