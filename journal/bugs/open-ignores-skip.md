# `catalog open` succeeded after a skip by hand had lost acknowledged advertisements

**Found by** a model that did not write the code (`chains/open-ignores-repeated-skip`).

**How it showed.** After the backup the operator skipped a missing advertisement, which cost nothing else. At the reindex the same skip also lost all between the backup and that one, since nothing leads there. `open` succeeded.

**Cause.** Only a standing order's skip raised a doubt while a chain was catching up.

**Fix.** Any skip does.

**Test.** `TestASkipByHandWhileCatchingUpIsADoubt`.
