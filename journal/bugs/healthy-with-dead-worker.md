# Status said Healthy with a dead worker, or with one or two members

**Found by** a model that did not write the code (`tools/healthy-with-dead-worker`).

**How it showed.** Status exited 0 although a worker's URL refused announces, or the next restart would stop acknowledgements.

**Cause.** Only a cluster with no worker at all was a problem, and nothing counted the members.

**Fix.** The log lists the workers, as it does the fronts. One leaves the list when it stops in good order, when another takes its place, or by `hushdex ingest forget`. Fewer than three members are a problem. The script waited for Healthy with two members, and now waits until that is the only problem.

**Tests.** `TestAWorkerThatDiesIsMissedUntilItIsForgotten` in `sim`, and `TestFewMembersAndDeadWorkersAreProblems` in `status`.
