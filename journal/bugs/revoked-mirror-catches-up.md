# A revoked mirror counted as caught up for its provider

**Found by** a model that did not write the code (`chains/revoked-mirror-counts-as-caught-up`).

**How it showed.** A provider was denied through a reindex, and allowed while its publisher was down. A revoked mirror gave the entries, and content showed whose removal had been acknowledged.

**Cause.** Any chain at the publisher's head stood in for it. A revoked one gets there by rejecting, and `allow` does not make it judge again.

**Fix.** Only a mirror that may speak for the provider counts.

**Test.** `TestARevokedMirrorDoesNotCatchUpForItsProvider`.
