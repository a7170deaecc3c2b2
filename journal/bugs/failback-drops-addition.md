# A replacement dropped what another copy of the folder had added

Found by a model that did not write the code.

- **Showed:** A provider's machine died in the first stage of a replacement. A standby went on from an older backup, and added to the same context. The first machine came back and finished the replacement, which withdrew the acknowledged addition.
- **Cause:** `safeStage` looked for a lost branch's additions only in the temporary context. A branch that left before the replacement adds to the target alone.
- **Fix:** If the index has forked since it applied the first stage, the target is compared with what the folder gave it. If it has more, `publish` stops, and says to replace or remove the context.
- **Test:** `TestAReplacementKeepsWhatAnotherBranchHasAddedSinceItBegan`, and `publish/failback-drops-addition`.

A stage that is in the chain cannot be taken back. So if the machine died between appending the second stage and the index reading it, the replacement takes effect when that machine returns, after the addition.
