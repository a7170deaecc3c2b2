# One block in 40,000 contexts stopped an honest provider

**Found by** a model that did not write the code (`ingest/crowding-counts-repeats MODE=uploads`).

**How it showed.** Each upload held the empty file. At 40,000 uploads the chain waited at the crowding quota, and its removals waited behind that.

**Cause.** Both measures of crowding counted entries. One key in many contexts looked like many keys that were searched for, although only those enlarge an answer.

**Fix.** Such entries count for less in both.

- A region that is 20,000 past twice its share remembers its last 64 keys. A key counts only when it drops out of those. Counting it on the way in would have left a stopped provider stopped, since a refused step stores nothing.
- In the sample, the first three samples of a key count in full, and later ones for 1/32. Seven popular keys in one bucket still stop a provider.
- Entries count in full again once all providers together have 2 million around a key. So the allowance does not multiply by the number of providers, and none is stopped sooner than before.

An upgrade clears the sample's finding, which the next sample of a crowded bucket brings back.

**Cost.** One provider can now make a node read 2 million entries for a bucket, where it was 80,000. Its row grows by up to 200 bytes for each such region.

**What is left.** The chain still waits at about 2 million contexts (`TestKnownIssueABlockInMillionsOfContextsStopsItsProvider`). The store reads all entries of a key at once, so without a bound one provider could take a node's memory.

| Way past it | Why not |
|---|---|
| Withhold such a key unread | Any provider could then make lookups of another's content fail. |
| Drop the further entries | The block would vanish once the earlier contexts are removed. |
| Let removals pass the waiting addition | That breaks chain order. |

It needs a store that finds each provider's newest entries of a key without reading the rest.

**Tests.** `TestAMillionUploadsMayShareBlocks`, `TestAProviderThatWasStoppedForASharedBlockGoesOn`, `TestProvidersShareTheAllowanceForOneBlock`, `ingest/shared-blocks-fail-their-bucket`.

**It missed a case**, found by a model that did not write the code (`ingest/shared-block-counts-in-mid-sized-uploads`). Keys were looked up only where a run passed its own even share (`TestLongerUploadsMayShareABlockToo`).

**On real processes,** with four overloaded cores, a million such uploads were ingested. Default lookups of the blocks and of a neighbour succeeded with 1.2 million entries in the bucket, and with over 2 million in format `ipni`, during the uploads and after a restart. The slowest took 4 s, and a node had up to 1.2 GB. `find --all` refuses so large an answer.
