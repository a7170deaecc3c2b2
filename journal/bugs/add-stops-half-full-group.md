# `group add` stopped all additions if two nodes of a group were full

Found by a model that did not write the code.

- **Showed:** `catalog/group-add-stops-half-full-group`. The group had gone on with its third node. After `group add`, nothing was acknowledged until both full nodes were replaced.
- **Cause:** Additions waited as soon as a needed node had spent its reserve, so that it could follow the move. But these nodes were too far behind ever to reach it.
- **Fix:** If one complete node has room, additions wait only while shards are leaving the group, and a full node has logged that map.
- **Cost:** Nodes that are over a reserve behind stay out, and status names them, until they are replaced or given room.
- **Test:** `TestAdditionsWaitForSpentReservesOnlyWhileAMoveCanRelieveThem`.
