# A repairing copy made go-libipni's reader say "nobody"

Found by a model that did not write the code.

- **Showed:** `clients/repairing-copy-empties-stock-answers`: 7 and 11 of 30 lookups.
- **Cause:** The copy answered from the slots that it had. That reader's second request can need another slot, and it hides the error.
- **Fix:** A mirror can no longer be given part of the slots. [A copy shows only whole states](../copy-repairs.md), and keeps the last one for its 54 s.
- **Cost:** A repair that takes over 54 s now stops all lookups, and one of damage does so at once.
- **Tests:** `TestALocalCopyThatLacksASlotShowsOnlyItsLastWholeState`.
