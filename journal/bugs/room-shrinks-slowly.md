# After the loss of a zone, the nodes that were left took 200 ms to ask for larger requests

**Found** by the simulation: `TestFailover/a_zone_is_lost` had a p99 of 46 ms in seed 9, [one of 48](../the-tail.md).

**Cause.** Two nodes hold three nodes' load only if requests are large. A node halved its room at the end of each 100 ms, however long its queue had become, and needed two steps.

**Fix.** It halves as soon as the waits so far make the period's outcome certain.

**Test.** `TestRoomShrinksAtOnceUnderALongQueue`, and that seed.
