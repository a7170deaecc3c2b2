# An answer compressed as `x-gzip` stopped its chain

**Found by** a model that did not write the code.

**How it showed.** The head or block was taken for corrupt, and the chain waited.

**Cause.** Only the name `gzip` was known. HTTP asks a recipient to take `x-gzip` for the same.

**Fix.** Both are decompressed. That costs nothing.

**Tests.** `TestGzipIsKnownByItsOlderNameToo`.
