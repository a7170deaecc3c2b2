# An index that went back in time never caught up with later publishers

Found by a model that did not write the code.

**How it showed.** A publisher first announced, or moved, after the point. After `ingest resume` its content stayed missing, and nothing said so.

**Cause.** The restore took only operators' commands from the later log.

**Fix.** It also takes the address at which each chain was last read, announces those that the new index lacks, and lists them. That may include a thief's address, so the operator must shut a stolen key out before resuming, as before. The restore now decodes every later step.

**Tests.** `TestGoingBackUndoesRemovalsAndKeepsTakedowns`, `operator/until-forgets-later-publishers`.
