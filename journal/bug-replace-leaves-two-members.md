# One death during `catalog replace` stopped the catalog

Found by a model that did not write the code.

- **Showed:** `catalog/replace-leaves-two-members`. Three of four processes ran, and nothing was acknowledged.
- **Cause:** The old member was removed first, even if it worked. Until the new one was added, both of the two members were needed.
- **Fix:** A member that works is removed only after the new one has been added and has caught up. One that does not work is still removed first, since adding a fourth would raise the majority to three.
- **Cost:** The command waits for the new member's copy. After 65 s it says to run it again, and the catalog has one member more until then.
- **Test:** `TestReplacingAWorkingMemberOutlastsADeathAtEachStep`.
