# Repeating `forget`, `provider skip --ad` or `provider accept --ad` failed

Found by a model while it extended the table of orders. An operator whose command was killed could not safely run it again: the order was in force, and the repeat exited with 2.

**Cause.** Each of these orders removes the thing that it is about, so a repeat looked like a mistake.

**Fix.** With nothing to act on, the command succeeds if the history has that very order. A front or worker must not have come back since. Without `--ad`, a skip or an accept names no advertisement, and still fails. It costs one reading of the history.

**Tests.** `TestStatusMissesDeadFronts`, `TestResetDoesNotBringRemovedContentBack`, `TestTheSkipThatARebuildAdvisesGivesUpNothingLive`.
