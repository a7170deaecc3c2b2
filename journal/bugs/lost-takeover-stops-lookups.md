# A restored catalog took its predecessor for its successor, and stopped all lookups

Found by a model that did not write the code.

**How it showed.** Soon after a restore, the store lost its newest objects, among them the takeover. Status then told the operator to stop the only members.

**Cause.** The archive ended in another writer's segment, and any other writer fenced.

**Fix.** [An ancestor](../order-of-restores.md) never fences. Lookups go on, status names the missing segment, and changes wait for a detach and attach. The takeover is not written again unasked, since the ancestor may be running.

**Tests.** `TestAnAncestorNeverFencesAndTheTailDecidesBetweenRivals`, `operator/lost-takeover-stops-lookups`.
