# A list that was open at a skip applied a removal that the chain had abandoned

Found by a model that did not write the code.

**How it showed.** A late permission's list was held up by a 503. The chain forked meanwhile, and the fork's first advertisement was missing and skipped. The abandoned removal then wiped acknowledged content.

**Cause.** A list learnt of [such a skip](unread-fork-keeps-abandoned-ad.md) only when it was opened.

**Fix.** A skip of a missing advertisement reopens the chain's lists, as a known fork does.

**Tests.** `chains/open-list-misses-unseen-fork`, `TestAListThatIsOpenAtASkipWaitsForTheOperatorToo`.
