# The Go client refused a few valid CIDs

**Found by** a model that did not write the code.

**How it showed.** Acknowledged content could not be looked up if its hash function was not in the multicodec table, and its multihash had 16, 20, 32, 48 or 64 bytes. Release 949f21bb found it.

**Cause.** [The check for bare digests](no-hash-reads-as-nobody.md) is a guess, and `Find` cannot tell that its bytes came from a CID.

**Fix.** The client looks such bytes up. Providers prove that they are a multihash. Only an empty answer becomes `ErrNotMultihash`, and the gateway and `hushdex find`, which had the whole CID, report that as "nobody". It costs one lookup for a digest that has a multihash's form by chance.

**Tests.** `TestAMultihashThatLooksLikeABareDigestIsFound`, `TestWhatIsNoHashNeverGetsAnEmptyAnswer`, `TestACIDWhoseHashLooksLikeABareDigestMayBeAbsent`.
