# `publish` exited 0 although earlier content of its folder was not in force

Found by a model that did not write the code.

**How it showed.** After a skip, the rerun said `Acknowledged` with all of the context absent (`publish/rerun-reports-success`).

**Cause.** A run awaited only its own advertisements, or the head.

**Fix.** The folder notes, for each index, the last head up to which all was in force. A run awaits every later advertisement that no later one has undone. A run without `--context` checks the whole chain, since an index that reads it again may skip.

**Test.** `TestARunFailsWhileEarlierContentIsNotInForce`, `TestARunWithoutAChangeChecksTheWholeChain`.
