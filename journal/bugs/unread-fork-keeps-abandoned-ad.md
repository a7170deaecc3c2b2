# A late permission applied a removal that an unseen fork had abandoned

Found by a model that did not write the code.

**How it showed.** A removal was rejected for want of a right. The chain forked from before it, and the fork's first advertisement was missing and was skipped. Once the right was given, the removal wiped acknowledged content.

**Cause.** The index never sees a missing advertisement's link, and took it to lead to the cursor.

**Fix.** A list that opens after such a skip waits at what was rejected before it, for `provider accept` or `provider skip`. Leaving those out would be a guess too, and would lose them whenever the chain had not forked.

**Cost.** One order from the operator if the chain has not forked, and one for each abandoned advertisement if it has. `accept` covers the rest of the list, so a fork from the middle of a list needs the part before it skipped and published again. An open list stores one more number, under rules 6.

**Tests.** `TestWhatWasListedBeforeAMissingAdvertisementWaitsForTheOperator`, and `chains/unread-fork-keeps-abandoned-ad`, which now gives the order that the status asks for.
