# While a group was full, some updates were not counted, and others many times

Found by a model that did not write the code, from reading.

- **Showed:** Only in tests. Changes of extended providers without metadata could [outgrow a full group's reserves](updates-outrun-full-group.md). And a chain that waited used up the room for updates by repeating its steps, so other providers' updates waited too, with the removals behind them.
- **Cause:** Only metadata made a step an update. A step was counted when it was offered, also if it was then turned away.
- **Fix:** Extended providers count too, and a step counts when it enters the log.
- **Left:** A change of addresses is not counted, since a removal can carry one.
- **Cost:** Past the limit, new extended providers wait for the full group as new metadata does.
- **Tests:** `TestAStepWithOnlyExtendedProvidersUpdatesToo`, `TestAnUpdateThatIsTurnedAwayUsesNoneOfAFullGroupsRoom`.
