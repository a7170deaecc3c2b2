# An import left an empty index open if it had ever had a provider

Found from reading, by a model that did not write the code.

**How it showed.** An operator published a trial and removed it, as the README does, and then imported. Readers were told "nobody" for content that was still to come.

**Cause.** Any provider's row counted as use, even without content.

**Fix.** An index counts as empty unless some provider has a context, or is being brought back by a reindex.

**Tests.** `operator/import-answers-nobody MODE=during TRIAL=1`, `TestAnImportClosesAnIndexWhoseTrialContentIsGone`.
