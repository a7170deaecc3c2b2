# One death stopped acknowledgements for 36 s after the node's peers had been moved

Found by a model that did not write the code. [Terms](../terms.md) caused it.

- **Showed:** `rollback/rolling-moves-stall-acks`. Two nodes of a group were moved in turn, with status Healthy after each, and then the third died.
- **Cause:** A round needs one name of each group whose processes are all accounted for. The two that had been moved away still had terms, and could have been answering with the third.
- **Fix:** A node uses peer leases only if it and those that grant them are at its shard map's addresses. A move is then as final as a replacement once it is published, and rounds wait only for processes at the published map's addresses. That alone did not mend the script, since status said Healthy before the move was published. It names such a node until then. The Spin models have no addresses, so they do not check this.
- **Left:** Three machines that are rebooted or lost in turn within 40 s keep their addresses, and still cost the wait.
- **Tests:** `TestWithoutTheCatalogNodesThatMovedInTurnHoldUpNobody`, `TestAGrantFromAnotherAddressIsVoid`, `TestANodeAtAnotherAddressThanTheMapsUsesNoPeerLease`, `TestStatusNamesANodeUntilItsNewAddressIsPublished`.
