# Another worker of the same index was taken for another index

Found by a model that did not write the code.

**How it showed.** A provider saved a change while its worker was down, and turned to another worker. It was told that this would share its chain with a second index (`publish/other-worker-counts-as-other-index`).

**Cause.** A new URL was admitted only if it had the folder's newest advertisement.

**A fix that was undone.** A URL that gave a listed index's name was admitted too. But a staging cluster that is restored from a backup has that name, and got the whole chain, as another model showed (`publish/drill-gets-the-chain`). That leak is worse than a refusal which `--share-chain` ends. A cure needs a name that differs between an index and its copies.

**Tests.** The script is expected to fail. `TestARestoredCopyOfTheIndexAtAnotherURLNeedsAgreement` guards against the leak.
