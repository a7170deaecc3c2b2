# A new worker ended the trial of a release

Found by a model that did not write the code.

- **Showed:** `operator/new-worker-ends-trial`. The worker that held the version was down, and another started. A minute later the version rose, with no way back.
- **Cause:** A new worker, front or exporter took the place of any that was absent, also while the rise waited for that one.
- **Fix:** While the rise is pending, one that was not last heard with the new program gives way only to a process at its own URL. `upgrade.Tracker.Holds` decides that for all three.
- **Limit:** A leader of an earlier release still gives the place away.
- **Tests:** `TestOnlyAProcessThatWasLastHeardWithTheNewProgramMayBeReplaced`, `TestAWorkerThatHoldsTheVersionGivesWayOnlyAtItsOwnURL`, `TestNoNewFrontTakesThePlaceOfOneThatHoldsTheVersion`.
