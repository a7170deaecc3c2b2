# `publish` called applied removals skipped

Found by a model that did not write the code.

**How it showed.** It checked a long chain while a service published over 10,000 more changes (`publish/check-outlasts-memory`).

**Cause.** It chose the removals to ask after by their distance from the head at its start. The index had forgotten them by the time it asked.

**Fix.** The distance of an unknown removal is measured again, from the present head. A forgotten head gives way to the present one too. It reads up to 1,000 advertisements for each such removal.

**Tests.** `TestARemovalThatIsForgottenDuringTheCheckIsNotSkipped`.
