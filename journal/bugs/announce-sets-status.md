# A stranger's announce changed the status of another's advertisement

**Found by** a model that did not write the code.

**How it showed.** A skipped advertisement turned `waiting`, under the stranger's name (`ingest/stranger-sets-ad-status`).

**Cause.** Status took the publisher that was furthest along, and ranked a bare announce above a final state.

**Fix.** A bare announce counts only if no chain has found the advertisement under a signed head. Ranking it lowest without exception would let a stranger's chain make it read `rejected`, so a rightful publisher's announce still outranks the rejection of one without the right.

**Test.** `TestStrangersAnnounceChangesNoStatus`.
