# A mirror that caught up after the opening kept the next reindex closed

**Superseded** by [the rule for the order after a restore](../order-after-a-restore.md): such a chain now waits, and a mirror does not.

Found by a model that did not write the code, from reading.

**How it showed.** A mirror was down when a reindexed cluster opened. It later applied a new advertisement of a provider that had long been in answers, and the next `catalog open` refused for a doubt about their order.

**Cause.** The doubt was recorded whenever a chain had yet to catch up, also where nothing waited for that.

**Fix.** Under rules 6 it is not recorded for a provider that the opening has judged and that is not held. It costs nothing.

**Test.** `TestAMirrorThatCatchesUpAfterTheOpeningLeavesNoDoubtForTheNextReindex`.
