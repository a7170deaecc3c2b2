# A worker's full disk held up removals while status was Healthy

Found by a model that did not write the code.

**How it showed.** Additions went on, a removal waited, and only `provider status` said why.

**Cause.** [Removals are now noted ahead](crash-loses-note-of-removal.md), and the heartbeat did not say that notes could not be stored.

**Fix.** It does, and `hushdex status` names the worker and the cure. `/ready` still succeeds, since the worker takes announces and answers for statuses.

**Test.** `operator/full-worker-holds-removal-unseen`.
