# A restore undid orders from a second machine in silence

Found by a model that did not write the code.

- **Showed:** `tools/older-orders-undo-takedown`: a takedown, a denial and a key retirement were undone, and the index opened.
- **Cause:** Each machine's `admin/orders` has only what was so at its own last command.
- **Fix:** Workers keep [a note of the last order](witness-of-orders.md), and an index without that order stays closed. `--keep` can be repeated. `tools/way-back-undoes-takedowns` is still open: every program on that way is release 1f2b03a, which has no takedowns.
- **Test:** `TestRestoreThatUndoesAnOrderStaysClosed`, `TestMemoOutlastsAPowerCutAndAFailedHeartbeat`, `TestNewestOfSeveralMachinesOrdersCounts`.
