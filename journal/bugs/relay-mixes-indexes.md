# A relay with the URLs of two indexes made readers say "nobody has it"

**Superseded** by [one index for life](../one-index-for-life.md).

**Found by** a model that did not write the code (`clients/relay-mixes-two-indexes`).

**How it showed.** With one URL of production and one of staging, about 40% of lookups of acknowledged content found nobody. `/ready` passed.

**Cause.** The relay never compared its URLs. It offered the key of either index, and readers tried again until they reached that one.

**Fix.** The relay uses the Go client's comparison, `lookup.CompareURLs`. It cannot tell absence from other answers, so it passes on nothing until over half of its URLs are known to agree. Sealed responses and the key name their cluster, and one that names another is dropped and starts a new comparison. Readers with a pin are covered too, since two indexes with the same credentials have the same first key.

**Cost.** A relay that starts while half of its URLs are down, and unknown to the index, answers 503 until one is back.

**Test.** `TestARelayServesOnlyWhileItsURLsAreKnownToLeadToOneIndex`.

**The fix had a gap**, found in the code by a model that did not write it. Only a 200 was checked, so another index's refusal of the key reached readers as a stale pin. That refusal names its cluster too, and is checked alike. `TestAnotherIndexDoesNotMakeAPinLookStale` shows it.
