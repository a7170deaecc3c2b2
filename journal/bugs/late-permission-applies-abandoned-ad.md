# A late permission applied a removal that a fork had abandoned

Found by a model that did not write the code, with the chain generator.

**How it showed.** A removal was rejected for want of a right. The chain forked from before it, and the operator skipped the fork's first advertisement. Once the right was given, the removal wiped acknowledged content.

**Cause.** The ledger learns of a new branch from an advertisement whose link is not the cursor. `provider skip` moved the cursor without seeing that link.

**Fix.** The worker reports the link with its progress, and a skip treats it as any other step would. That includes the check for a branch from before a missing advertisement.

**Cost.** Two more CIDs in a chain's progress, under rules 6.

**Tests.** `TestAForkWhoseFirstAdvertisementIsSkippedStillAbandonsWhatWasListed`, `chains/late-permission-applies-abandoned-ad`.
