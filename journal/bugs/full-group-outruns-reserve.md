# With several groups, a full one could not be relieved

Found by a model that did not write the code.

- **Showed:** `catalog/full-group-outruns-reserve`. After `group add` or `group replace`, the full nodes spent their reserves and never reached the new map.
- **Cause:** Additions waited only once the nodes had spent their reserves, which they do only after such a command. Until then the group was logged as unserved, and the log grew far beyond a reserve.
- **Fix:** A node reports as soon as lack of room stops its log. Additions wait if that leaves its group without a majority, unless a complete node there has ample room.
- **Left:** Removals and operator commands still go into the log, as promised. A reserve's worth of those would outrun it too. And while a roomy third node carries the group, the two full ones fall too far behind. `group add` then made additions wait, which was [fixed later](add-stops-half-full-group.md).
- **Cost:** Other groups no longer show additions early while one is full. None of those could be acknowledged.
- **Test:** `TestAdditionsWaitForAFullGroupThatStillHasItsReserves`.
