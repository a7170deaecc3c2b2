# A replaced node with its group's last copy was of no use at a new address

Found by a model that did not write the code.

- **Showed:** `catalog/leaver-keeps-old-address`. The group stayed down, although that node was up and complete.
- **Cause:** The shard map follows the addresses of a group's nodes, but not of those that are leaving it.
- **Fix:** For a degraded group, the leader [names every other node that has its slots](cancel-deletes-moved-copy.md), at the address in that node's last report.
- **Cost:** None.
- **Test:** `TestAGroupCopiesFromAReplacedNodeAtItsNewAddress`.
