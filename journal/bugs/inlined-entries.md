# Content hashes that were inlined in a link reached the catalog in the clear

**Found by** a model that did not write the code.

**How it showed.** The hash of a chunk inlined in `Entries` was in every member's log and in a backup (`guards/inline-entries-reach-catalog`).

**Cause.** The link went into the spool and the step as it was. So did an inlined `Next`, as the place to resume at.

**Fix.** Inlined entries are named by their advertisement, which the worker fetches once more to read them. A digest would not do, since the spool must lead back to the entries. An inlined `Next` is read with the chunk that holds it, so no cursor names it.

**Test.** `TestInlinedHashesAreInNoNameOrCursor`.
