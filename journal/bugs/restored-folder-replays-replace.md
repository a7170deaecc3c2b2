# A folder that was copied during a replacement did it again

**Found by** a model that did not write the code.

**How it showed.** A run that asked for no change withdrew later additions, or brought back a removed context (`publish/restored-folder-replays-replace`).

**Cause.** The index had acknowledged the first stage and no longer held its context. `publish` took that for a reason to send it again, and went on to empty the target.

**Fix.** It means that the lost branch has ended the replacement. The run only removes the temporary context, and names the target. If an addition has brought that context back, the first stage's state `superseded` says the same. Other indexers tell neither, so there the replacement is still repeated.

**Test.** `TestACopyFromDuringAReplacementUndoesNothingLater`.
