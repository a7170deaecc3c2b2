# A reindex could undo the takedown of a command that was killed, if the workers' folders were lost

Found by a model that did not write the code.

**How it showed.** `catalog open` succeeded without the takedown, if `--keep` named several files, or if the closed index was backed up and restored again.

**Cause.** The restore looked for the command's mark only beside the newest file. A backup of the closed index removed the mark, and neither `admin/orders` nor `Refound` kept the row that had taken its place. From reading, a drill's command or backup removed the mark too, and `--until` dropped that row.

**Fix.** The mark beside any kept file counts, whatever that file is called. The note of a lost order is saved with the orders, and passes to every index that is made from this one, until the kept file has that order or the operator accepts the loss. Each command has a line of its own in the marks' file. One that cannot replace `admin/orders` removes only its own.

**It missed two cases,** found by another model. A restore without `--reindex` ignored the mark, and its backup then removed that (`operator/exact-restore-drops-mark`). It now takes the note too, and answers nothing until the loss is accepted. And `--until` missed a note that was logged after its point (`operator/until-drops-later-lost-note`). A mark could also be lost while another command dropped its own, so both now take a lock (`TestAMarkOutlastsTheDroppingOfAnother`).

**Cost.** A mark does not say whether its command came before another machine's file. So a reindex may ask for `catalog open --accept-rollback` although nothing is lost.

**Tests.** `operator/reindex-misses-unsaved-mark` (also `MODE=again`), `TestAReindexKnowsOfAnOrderThatAKilledCommandDidNotSave`, `TestAnotherClustersCommandRemovesOnlyItsOwnMark`.
