# A denial succeeded early if another followed it closely

**Found by** a model that did not write the code (`chains/second-deny-ends-first-wait`).

**How it showed.** A lookup after the command's success still returned the denied extended provider.

**Cause.** A new refresh forgot where the last had begun, although its last step was not published.

**Fix.** A refresh counts from the start of the last one, until that is long published.

**Test.** `TestADenialIsNotShownEarlyBecauseAnotherFollows`.
