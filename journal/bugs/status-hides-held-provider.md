# Status said Healthy while a provider was out of answers

Found by a model that did not write the code.

- **Showed:** After a reindex, a returning worker's note took a provider out of answers. All its hashes read as absent, and `hushdex status` said Healthy.
- **Cause:** Status took the provider for a chain that waits, which is no problem of the cluster's.
- **Fix:** A held provider is a problem if its chain gets no further, and a notice while it catches up.
- **Test:** `TestAProviderThatARestoreKeepsOutOfAnswersIsNamed`, and `operator/status-hides-held-provider`.
