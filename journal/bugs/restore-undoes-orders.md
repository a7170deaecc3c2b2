# A restore undid orders from a second machine in silence

Found by a model that did not write the code.

- **Showed:** `tools/older-orders-undo-takedown`: a takedown, a denial and a key retirement were undone, and the index opened.
- **Cause:** Each machine's `admin/orders` has only what was so at its own last command.
- **Fix:** Workers keep [a note of the last order](../witness-of-orders.md), and an index without that order stays closed. `--keep` can be repeated.
- **Test:** `TestRestoreThatUndoesAnOrderStaysClosed`, `TestMemoOutlastsAPowerCutAndAFailedHeartbeat`, `TestNewestOfSeveralMachinesOrdersCounts`.

A model that did not write the code found that a note was erased if its worker came after `open`, and that an election made the catalog forget one (`operator/late-worker-note-dropped`). The leader logs such a note, and status reports it, also on an open index, until `open --accept-rollback`. If the note is of a cluster that this one descends from, lookups stop as well. At first they went on, for fear of a stray folder, but that served what had been taken down. The note of a drill is only reported (`TestLateNoteStopsLookupsAlsoAfterASecondRestore`). An order that no worker could note says so (`TestAnOrderThatNoWorkerHasNotedSaysSo`). `TestLateNoteIsToldUntilTheOperatorAcceptsIt` shows it.

It also gave two leads, and both were bugs. A worker that could not read its note at start-up replaced it; it reads again until it can (`TestMemoThatCannotBeReadIsNotReplaced`). `open --force` skipped what was missing before the catalog refused over undone orders; the command checks that first (`TestForcedOpenThatIsRefusedSkipsNothing`).
