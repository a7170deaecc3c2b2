# Beside a busy service, `publish` timed out although its content was listed

Found by a model that did not write the code.

**How it showed.** A service on the same folder replaced 10 to 20 contexts a second, and the command exited with 2 (`publish/command-serves-others-replacements`).

**Cause.** `Settle` appended the stages of replacements that began after it, and waited for each.

**Fix.** It takes only the contexts that were being replaced at its start.

**Test.** `TestSettleLeavesLaterReplacementsToTheirOwnRuns`.
