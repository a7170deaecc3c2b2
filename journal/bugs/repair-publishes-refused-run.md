# Mending a copied `publish` folder carried out a refused command

Found by a model that did not write the code.

**How it showed.** A refused `--remove` took effect when a copy without its head's block was mended (`publish/repair-publishes-refused-run`).

**Cause.** The signed block stayed in the folder, and the longest chain ended in it.

**Fix.** A failed run deletes its advertisements. Mending ends no chain in a block that would be refused, since earlier releases keep those. It stops if two chains are as long, or an advertisement in the middle is missing. A block from a run that was killed just before it moved the head can still be taken.

**Test.** `TestARefusedRunLeavesNoAdvertisement`, `TestRepairTakesNoBlockThatWasNeverTheHead`, `TestRepairLeavesOutARefusedBlockThatAnEarlierReleaseKept`, `TestRepairCutsNoChainAtAGap`.
