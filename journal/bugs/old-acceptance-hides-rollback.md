# One accepted rollback turned the workers' notes off for good

Found by a model that did not write the code.

**How it showed.** An index was restored with `--accept-rollback`. A later takedown was then undone by a rollback of members and nodes, although the worker had its note.

**Cause.** The acceptance was one flag, which also covered commands that came after it.

**Fix.** Each acceptance has an ID. A worker notes that once it has dropped the notes that it covers, and from then on its notes count again. The cost is one more small file in a worker's folder.

**Tests.** `TestAnAcceptanceCoversOnlyTheOrdersBeforeIt`, `rollback/old-acceptance-hides-rollback`.
