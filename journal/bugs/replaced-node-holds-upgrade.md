# A replaced node held an upgrade for good

Found by a model that did not write the code.

- **Showed:** A dead node was replaced under cluster version 7. After an election, the rise waited for it until `node forget`. No release had this.
- **Cause:** It was put on the list of spares, which cannot say before version 8 that a node has retired.
- **Fix:** Such a node is listed only from version 8 on.
- **Test:** `TestAReplacedNodeIsListedOnlyIfTheLogCanSayThatItHasRetired`, and `operator/replaced-node-holds-upgrade`.
