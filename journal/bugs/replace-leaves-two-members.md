# One death during `catalog replace` stopped the catalog

Found by a model that did not write the code.

- **Showed:** `catalog/replace-leaves-two-members`. Three of four processes ran, and nothing was acknowledged.
- **Cause:** The old member was removed first, even if it worked. Until the new one was added, both of the two members were needed.
- **Fix:** A member that works is removed right after the new one has been added. After a death at either step, the new member can still catch up and restore a majority. One that does not work is still removed first, since adding a fourth would raise the majority to three.
- **A wrong first fix** kept the old member until the new one had caught up. A model that did not write it showed that this was worse (`catalog/replace-needs-the-old-member`): for the whole copy, all three old members were needed.
- **Left:** If a member that stays dies during the copy, changes wait until that ends (`MODE=leader`). The new member would have to catch up as a learner first.
- **Cost:** The old member is needed for one more commit.
- **Test:** `TestReplacingAWorkingMemberOutlastsADeathAtEachStep`.
