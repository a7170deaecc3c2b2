# A HAMT never got through a publisher's rate limit

**Found by** a model that did not write the code.

**How it showed.** With 60 requests allowed at a time, the worker fetched the same 60 nodes for ever (`ingest/hamt-never-passes-rate-limit`).

**Cause.** A piece gathers 64 nodes, and any error threw away those that had been read.

**Fix.** The client keeps the last four interrupted pieces, and the next try goes on with them. Returning a short piece would have been simpler, but a cursor must always give the same piece. Reading this code also showed three ways to hold memory outside any budget, which are closed: long keys, wide nodes, and chunks without hashes.

**Tests.** `TestHAMTGetsThroughARateLimit`, `TestHAMTReaderHoldsLittle`, `TestEmptyChunksCountInTheBudget`.
