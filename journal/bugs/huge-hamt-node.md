# A HAMT node far past its limit stopped its chain

**Found by** a model that did not write the code (`chains/huge-hamt-node-stops-chain`).

**How it showed.** A node of 4.7 MB made the chain wait for good, and a later removal was never applied. One of 3.7 MB was rejected, and the chain went on.

**Cause.** An answer past its limit is rejected only if it matches its CID. Chunks were hashed up to 1 GiB, and other blocks only to four times their limit.

**Fix.** Every block is hashed up to 1 GiB, unless it comes from a stranger.

**Test.** `TestChunkFarPastItsLimitIsStillChecked`.
