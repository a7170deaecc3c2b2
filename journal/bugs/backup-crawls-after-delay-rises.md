# A backup crawled once the round trip had risen

Found by a model that did not write the code.

- **Showed:** With 300 ms more delay after the first pages, 13 MB took over 40 s. No release had this.
- **Cause:** The quickest page so far stood for the round trip, so the delay looked like a slow link, and pages shrank to 8 KiB for good.
- **Fix:** Each page of the smallest size measures the round trip anew.
- **Test:** `TestPagesGrowAgainAfterTheRoundTripHasRisen`, and `links/backup-crawls-after-delay-rises`.
