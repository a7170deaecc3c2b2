# In a small index, one provider could fail every default lookup of a bucket

**Found** by a model that did not write the code, while it tried to reproduce [the thirteen colluders](../colluding-providers.md).

**How it showed.** `guards/providers-fill-small-bucket`: beside 128 honest hashes, a provider put 1,070,000 into one eighth of the keys. 19 honest lookups then failed as too large.

**Cause.** Quotas bound a provider in each 256th of the keys, and so assume prefixes of 8 bits or more. But readers size them by the median of seven samples, which ignored that eighth, and stayed at 3 bits.

**Fix.** From 262,144 entries on, a node's estimate is at least one key for every 256 entries. A provider's share of a bucket is then within its quota, whatever its size.

**Cost.** In an index with over 256 entries for each hash, a lookup hides among fewer candidates than it asks for. The real one has two.

**Test.** `TestKeysThatAreAllInOnePlaceStillLengthenPrefixes`.
