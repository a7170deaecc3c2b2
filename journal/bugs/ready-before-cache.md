# A restarted process was ready while it still had a fifth of its capacity

**Found** in [the runs at real sizes](../real-sizes.md): a front was ready after 2 s, and had its records in memory after 24.

**Cause.** `/ready` asked only whether the process could answer. A balancer then gave it a full share, and a rolling restart went on to the next.

**Fix.** `/ready` also waits until the cache has first been filled, for 30 s at most. Until lookups come, filling it takes no rests. The process answers whoever asks meanwhile, and its peers count it as ready.

A model that did not write the code then found that status still said `Healthy` meanwhile, so that the manual's rolling restart left no server ready (`clients/healthy-before-warm`). Reports now carry it, and status waits too.

**Cost.** After a restart of all fronts at once, a balancer that goes by `/ready` waits that much longer.

**Test.** `TestAProcessIsWarmOnceItsCacheIsFilledOrAfterHalfAMinute`, `TestAProcessThatFillsItsCacheIsAProblem`.
