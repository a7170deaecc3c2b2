# `--max-prefix-bits 0` sent 32 bits

**Found by** a model that did not write the code (`clients/zero-prefix-cap-ignored`).

**How it showed.** A reader that asked for no prefix at all sent the longest default one.

**Cause.** The flag's 0 went to the client's options, where 0 means the default. `--candidates` and `--timeout` did the same.

**Fix.** `find` and `gateway` refuse 0 for all three.

**Test.** `TestAZeroIsRefusedWhereItWouldMeanTheDefault`.
