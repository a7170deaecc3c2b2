# A reindex undid what a publisher had advertised before it was denied

Found by a model that did not write the code.

**How it showed.** A publisher removed and added a provider's content after the backup, and was then revoked and denied. A plain `catalog open` succeeded without either change.

**Cause.** A chain counted only for the providers that it may speak for now.

**Fix.** Each provider's revoked publishers are checked too. If one's chain has not come as far as before, `catalog open` refuses, and `--force` holds the provider.

**Tests.** `TestADeniedPublishersChainCountsForTheProviderThatItSpokeFor`, `operator/reindex-passes-denied-publisher`.
