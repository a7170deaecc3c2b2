# A HAMT never got past a rate limit that answers 403

**Found by** a model that did not write the code (`chains/hamt-restarts-at-each-refusal`).

**How it showed.** A server gave 50 blocks in any 5 s. A HAMT of 221 nodes was never ingested.

**Cause.** A piece of 64 nodes kept what it had gathered only after a time-out, a 429 or the like.

**Fix.** It keeps that after any failure, at no further cost. A 404 at a later node also starts the 2 s of `skip-missing` afresh.

**Tests.** `TestAHAMTGoesOnAfterAnyRefusal`.
