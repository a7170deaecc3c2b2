# Two frozen relays of three failed a lookup

Found by a model that did not write the code. No release had it.

**How it showed.** With two of three relays stopped, a third of new readers' lookups timed out, in Go and in TypeScript.

**Cause.** Since [relays make the retries](../repeated-posts.md), a reader leaves one only after 3 s. It waited that long for each in turn.

**Fix.** At the first silence it asks after the later relays too.

**What is left.** A timeout of 3 s or less still fails at one frozen relay. Leaving sooner would let the index cause the move by filling the reader's link.

**Tests.** `TestFrozenRelaysAreWaitedForTogether`, and its namesake in js/test/relay.test.ts.
