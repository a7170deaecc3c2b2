# The alert for stalled acknowledgements stayed silent while the members could not write

Found by a model that did not write the code.

- **Showed:** `operator/stall-alert-stays-silent`.
- **Cause:** Its metric was the age of the open round, and no round could open.
- **Fix:** The metric also counts the wait for the members to commit and apply.
- **Test:** `TestStallOfTheMembersShowsInTheRoundsAge`.
