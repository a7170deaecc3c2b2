# `publish` took an index that had deleted it for another index

**Found by** a model that did not write the code.

**How it showed.** After `--delete-after`, every run refused to announce, and a `--serve` that had stayed up never tried (`publish/deleted-provider-cannot-return`).

**Cause.** An index that no longer knew the publisher could only be a new one at the old URL, which must not get the chain unasked.

**Fix.** A chain's status comes with the index's name, which a restore keeps. The folder stores it, and announces to the same name again. `--serve` asks every 5 s. A folder that has not yet seen the name needs `--share-chain` once, as its message says.

**Test.** `TestAProviderThatTheIndexHasDeletedReturns`.
