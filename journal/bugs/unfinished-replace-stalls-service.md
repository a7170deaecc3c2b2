# An unfinished replacement slowed every later `Add`

Found by a model that did not write the code.

**How it showed.** 64 additions took 22 s (`publish/unfinished-replace-stalls-service`). A service that restarted with other addresses also told nobody until its next upload.

**Cause.** Each write read the chain back to the replacement's start, by itself. `Run` only announced, and added nothing that the chain was owed.

**Fix.** The file `replacements` notes those under way at the head. It has a checksum, and without it the chain is read. `Run` finishes replacements, and publishes changed addresses. It costs one unsynced write for each change while a replacement is under way, or before the folder has packs.

**Tests.** `TestAddReadsNoAdvertisementDuringAReplacement`, `TestRunFinishesWhatIsOwed`.
