# A fallback's long IPNI answers filled a gateway's memory

Found by a model that did not write the code.

- **Showed:** `clients/fallback-lists-fill-gateway`: 23 of 40 readers of 1 MB answers got 429. It came with [an earlier fix](empty-fallback-ends-the-search.md), and was never released.
- **Cause:** An item of `MultihashResults` was read as one record, and it is the whole answer.
- **Fix:** Its `ProviderResults` are read one by one, up to the first that names a peer.
- **Tests:** `TestALongAnswerIsHeldOnlyUpToItsFirstRecord`.
