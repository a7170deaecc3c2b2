# A short pin failed for the buckets that lie across two shards

**Found by** a model that did not write the code (`clients/pin-fails-at-shard-boundary`).

**How it showed.** 3% of relayed lookups were "too large" with about 400 entries, against a limit of 2,048.

**Cause.** A bucket that spans shards was marked as over its budget unread, which for a wide sealed lookup is final.

**Fix.** Such a bucket is gathered, and held to the same 2,048 entries.

**Test.** `TestAnEncapsulatedBucketAcrossShardsHasTheBudgetOfAnyOther`.
