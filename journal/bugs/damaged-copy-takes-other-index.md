# A damaged copy forgot which index it was of

Found by a model that did not write the code.

- **Showed:** `clients/damaged-copy-takes-other-index`: it deleted its files, and said "nobody" from another index.
- **Cause:** The name was only in the store.
- **Fix:** An empty file in the folder has the name, and every choice of a base checks it. An earlier release's folder gets the file when its store first opens. If that store is already damaged, nothing names its index, so the copy exits unless it has a `--pin`. That costs such a folder one manual step.
- **Tests:** `TestAFolderKeepsItsIndexWhateverBecomesOfItsStore`, `TestADamagedFolderWithNoMarkTakesOnlyAPinnedIndex`.
