# `restore --until` obeyed an `allow` that the index had refused

Found by a model that did not write the code.

**How it showed.** An `allow` failed, since an upgrade was waiting for a member. An index that was made from before the takedown served the content.

**Cause.** The log has refused steps too. The restore read the later commands, and not their outcomes. So did `archive log`.

**Fix.** Both leave out refused steps. The archived digest of the outcomes shows which those are, also in an archive of 949f21bb.

**Cost.** One hash for each step. `archive log` has no digest before the first step that it reads, so it may still list that one.

**Tests.** `operator/until-obeys-refused-allow`, `TestARefusedOrderUndoesNoTakedownAndIsNotListed`.
