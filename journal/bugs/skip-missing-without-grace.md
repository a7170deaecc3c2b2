# `skip-missing` dropped entries that were half a second late

**Found by** a model that did not write the code (`chains/outage-counts-as-missing`, `chains/skip-missing-without-grace`).

**How it showed.** Uploads were skipped for good at their first 404, after a few 503s or after another advertisement had been given up.

**Cause.** The 2 s counted from any failure, and one advertisement that had used them up stood for the rest of the round.

**Fix.** One type, `absences`, counts for each block from its first "not found" to the start of a later request, and any other answer ends the count. Entries, walks, lists and a replacement's notice all use it.

**Cost.** A batch of up to 256 advertisements with missing entries takes 2 s, where a whole round did. Meanwhile the worker asks for the rest of the batch, so that their times run together. Blocks that are there may be fetched twice.

**Tests.** `TestABlockIsSkippedOnlyAfterAnUnbrokenAbsence`, `TestEachBlockHasAGraceOfItsOwn`, `TestGracesRunAtTheSameTime`, `TestABlockThatHasJustFailedOtherwiseSaysSo`.

**The fix had a bug**, found by a model that did not write the code (`chains/restart-counts-as-missing`). While the head failed, nobody asked for the block, and that time counted. Such a failure now ends every count (`TestAnOutageOfTheWholeServerBreaksAnAbsence`).

**It had another** (`chains/rate-limit-blocks-skip`). A rate limit that answers 503 refused each round's first try, which restarted the count for ever. A failure that a request's own retries get past now only stops the clock (`TestFailuresThatRetriesGetPastOnlyStopTheClock`).
