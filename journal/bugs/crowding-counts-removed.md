# The crowding quota counted removed entries, and stopped honest providers

**Found by** a model that did not write the code (`ingest/crowding-counts-removed`, `publish/repeated-replace-hits-crowding`).

**How it showed.** A provider that republished the same 100 or 500 hashes was stopped after some thousands of times.

**Cause.** A small set is never even over 256 regions, and each sending added its excess again.

**Fix.** A context remembers by how much it passed twice the even share in each region, and its removal takes that off. Scaling the counts down at a removal would not do: beside a large catalogue the excess still grows. The upgrade starts the counts afresh.

**Test.** `TestCrowdingCountsWhatIsLive`.
