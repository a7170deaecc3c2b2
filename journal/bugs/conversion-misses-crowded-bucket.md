# A conversion to small contexts could grow a crowded bucket to 80 MB

**Found by** a model that did not write the code.

**How it showed.** A very large provider had one block in many large contexts. A higher limit made them all small, and copied each one's record into that bucket.

**Cause.** A conversion sees no keys. It went by the counts for each region, where a large provider's other entries hide a bucket. Only contexts that were small when they were filled were checked by key.

**Fix.** Every context that could become small is checked when it gets entries, and stays large if one lies in a crowded bucket. Those of up to 128 entries join the finer sample. For longer ones that would take too many rows, so four close samples of the coarser one mark the bucket.

**Cost.** Up to one more row of 64 bytes, on average, for a large context of up to 128 entries.

**What is left.** The coarser sample finds a bucket at about 16,000 entries. Contexts that release 949f21bb ingested were not checked, until `provider reset` sends them again.

**Tests.** `TestAConversionFindsACrowdedBucketAmongManyOtherEntries`, `TestAConversionFindsABucketThatLongerContextsCrowd`.
