# Slow copies cut off each other's downloads

Found by a model that did not write the code.

- **Showed:** `clients/slow-copies-evict-each-other`: eight copies at 5 Mbit/s received 525 MB, and kept none.
- **Cause:** The exporter made room for a reply by closing connections that had taken nothing for 0.2 s. A copy kept nothing of a part that broke off.
- **Fix:** Requests wait for spare memory, in three shares, so that bases delay neither repairs nor changes. Only a request for changes that has waited 7.5 s still closes stalled connections. A copy resumes a file with `Range`, also when it leaves a slow cache.
- **Cost:** An exporter sends about 25 parts of bases at once, so readers that are slow on purpose can delay others' downloads and repairs.
- **Tests:** `TestDownloadsThatWaitForSpareMemoryAllFinish`, `TestAPartThatKeepsBreakingOffIsFetchedOnce`, `TestWhatACacheGaveBeforeItBrokeOffCanOnlyDelayAPart`.
