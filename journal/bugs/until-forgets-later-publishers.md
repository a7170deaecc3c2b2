# An index that went back in time never caught up with later publishers

Found by a model that did not write the code.

**How it showed.** A publisher first announced, or moved, after the point. After `ingest resume` its content stayed missing, and nothing said so.

**Cause.** The restore took only operators' commands from the later log.

**Fix.** It also takes the address at which each chain was last read, and lists those that the new index lacks. It follows one by itself only if its providers are new, and have no other later publisher. The others must announce again. The restore now decodes every later step.

A first version followed them all. That fetched a thief's removal again from the thief's server (`operator/going-back-follows-the-thief`), and read two chains of one provider in the wrong order (`operator/going-back-reorders-publishers`).

**Tests.** `TestGoingBackUndoesRemovalsAndKeepsTakedowns`, `TestLaterChainsThatShareAProviderAreOnlyListed`, `operator/until-forgets-later-publishers`.
