# An older relay failed lookups that a reader had repeated

Found by a model that did not write the code. No release had it.

**How it showed.** After 1.5 s of silence, a relay of 949f21bb failed some of a newer gateway's lookups with 502.

**Cause.** A reader [repeats a late lookup as the same bytes](../repeated-posts.md) before it knows the relay's software. The older relay passed both on, and the front refused the second. On a stream, that refusal was final. For a POST it was not, so the TypeScript client had no such bug.

**Fix.** After a 502 for a lookup that it has repeated, the reader asks which software the relay is. If that passes copies on, it seals the lookup anew. Asking before the copy would have delayed every lookup on a connection that has gone silent.

**Cost.** One `OPTIONS` request before such a 502 is final.

**Tests.** `TestACopyThatAPlainRelayPassedOnFailsNoLookup` and `clients/old-relay-fails-copied-lookup`.
