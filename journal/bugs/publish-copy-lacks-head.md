# A copy of a `publish` folder made during a run was unusable

Found by a model that did not write the code.

**How it showed.** It had the new head without its block. No run could add, and `--serve` served a chain that could not be read (`tools/publish-backup-lacks-head`).

**Cause.** The head was trusted.

**Fix.** Such a folder goes back to the longest chain that it holds, and says so. That needs no new file, so it mends earlier releases' copies too. `--serve` checks the chain before it says `Acknowledged`.

**Test.** `TestAFolderWithoutItsHeadsBlockGoesOn`.
