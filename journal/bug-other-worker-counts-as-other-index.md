# Another worker of the same index was taken for another index

Found by a model that did not write the code.

**How it showed.** A provider saved a change while its worker was down, and turned to another worker. It was told that this would share its chain with a second index (`publish/other-worker-counts-as-other-index`).

**Cause.** A new URL was admitted only if it had the folder's newest advertisement.

**Fix.** It is also admitted if it gives the name of an index that the folder lists.

**Tests.** `TestAnotherURLOfTheSameIndexNeedsNoAgreement`.
