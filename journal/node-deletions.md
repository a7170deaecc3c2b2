# When a node may delete

Sound nodes deleted their group's last copy in four ways. Each time, the node inferred from a map or a position that another copy must exist. Now it asks.

## The rule

`Repairer.irreplaceable` returns the slots that the folder may have whole, and for which there is no fresh proof of a replacement. No drop includes one of them, and the folder is emptied only if there are none.

A slot that a map takes away becomes *kept* (`Assignment.Kept`). The node goes on fetching and storing it, and gives pages of it, but answers no lookup and gives no proof from it. A map that gives it back makes it held again.

## Every place that deletes or truncates

| What | Where | Proof |
|---|---|---|
| Whole slots that a map took away | `TakeDrop` | **Had none.** A leader has named the store's map as the visible one, no logged map gives the slots back, and within 10 s a majority of their group has said that it has them, flushed, at this node's position or later. |
| Slots that a map took away before they were whole | `TakeDrop`, `entriesCopy.take` | None is needed: nothing is ever answered or copied from a part of a slot. |
| Copied pages of another log | `entriesCopy.take` | The same |
| Damaged slots | `TakeDrop` | Another node has read them. **It could prove slots that it had copied and not flushed,** and no longer does. |
| The folder, if it is damaged or behind the log | `proveStore` | Other nodes have read the records and every whole slot. **The whole log counted for every slot,** and now counts for those of the first map. **A proof never expired,** and now does after a minute without a page. |
| The folder, if it does not open | `proveStore` | The same for the slots of its group, **now also for a group that it is leaving.** For all other slots that `data/slots` lists, or all if that cannot be read, one node of their group has said that it has them. |
| The folder, for a refill from the archive | `planRefill` | The archive's pages and log for every whole slot have been read and checked. |
| The folder, after its deletion failed | `Replica.loadDisk` | **It was tried again for ever, on the old proof.** The folder is now opened as it is. |
| The folder, with records that are partly copied or of another log | `loadFiles`, `CheckWrite` | None is needed: no slot is copied before the records are exact. |
| The whole write-ahead log, after a cancel | `Follower.Rewind` | **A remembered position.** The function is gone. |
| Old segments of that log | `Follower.Trim` | This process has flushed the store past them, or opened it there. Segments past a gap can never be applied. |
| A damaged end of that log | `wal.Open` | It cannot be read. The node reports the lower position, and fetches the rest again. |
| The store's files | `filestore` | A saved manifest does not list them. |
| The reserve, `data/slots`, and older `panel-*` files | `health`, `panel` | They hold no entries. |

## Options that lost

- **Marking cancelled maps, so that nodes skip them.** A node may have logged the map, and then slices without its slots, before the cancel exists. It would still have to discard a part of its log.
- **Mending the conditions of the rewind.** It had gone wrong twice in opposite directions, and it does nothing for an owner that fails just after a map is visible.
- **Having the owners read every entry before a drop,** as they do for damage. That would double a move's reads, and two nodes that trade places would need room for both sets meanwhile. A majority's word takes one round trip.
- **Proof from kept slots.** Two nodes could each drop on the other's word.

One mistake on the way: slices fetched before a drop were stored after it, and left stray entries. The writer now cuts each change to the slots that the store maintains.
