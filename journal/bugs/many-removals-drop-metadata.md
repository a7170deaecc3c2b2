# Past 1,024 removals in a round, `/metadata` forgot them at once

**Found by** a model that did not write the code.

**How it showed.** A provider moved the content of 4,000 contexts. `/metadata` gave 404 for most old ones at once, so a lookup by go-libipni's reader that spanned the move said "nobody" (`clients/many-removals-drop-metadata`).

**Cause.** A node copies removed records to keep them for 10 s, and reads at most 1,024 for one write.

**Fix.** For a write that removes more, it keeps the store's view from just before, as it already did for a rebuild's swap.

**Cost.** Such a view keeps its files and memory for 10 s.

**Test.** `TestAnyNumberOfRemovedContextsAreStillFoundByTheirAliases`.
