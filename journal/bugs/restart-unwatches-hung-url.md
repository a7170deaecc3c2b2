# A worker's restart let go-libipni's reader through to a URL that was known to hang

Found by a model that did not write the code.

- **Showed:** `tools/restart-unwatches-hung-url`. For 2 to 3 s the reader was answered, and it then remembered "nobody". Under a new name the gap never closed.
- **Cause:** After a worker had started or ended, a URL that was not yet tried counted as sound. A successor at the same URL lost the note that it had been reached.
- **Fix:** Readers wait until the URL has been tried, and the note passes to the successor.
- **Cost:** This reader's lookups wait for about a second when a worker starts or ends.
- **Test:** `TestReadersWaitUntilAURLIsTriedAgainAfterItsWorkerEndsOrStarts`.
