# If a fork's first advertisement is missing and is skipped, a late permission can apply a removal that the fork had abandoned

Found by a model that did not write the code.

**Cause.** The index never sees that advertisement's link, so it does not know of the fork. It could only ask the operator.

**Open.** No fix has been tried. `chains/unread-fork-keeps-abandoned-ad` shows it, and is expected to fail.
