# What one chain had skipped was applied out of order, or ended another's walk

**Found by** a model that did not write the code (`ingest/passed-over-ad-after-removal`, `chains/mirror-skip-ends-shared-walk`).

**How it showed.** A mirror or a replayed head brought back content whose removal was acknowledged. A mirror's skip lost another provider's advertisements.

**Cause.** A skip bound only its own publisher, and left no trace of the advertisements before a missing one. Rows after a skip still told other walks that all before them was applied.

**Fix.** An advertisement is overtaken once a chain has passed it and applied a later one of its provider. A chain remembers where it went past a missing advertisement, and follows no head that may lie in that stretch. Rows of a chain with skips, or of one that is being read anew, end no other walk.

**Test.** `TestWhatWasPassedOverStaysSoForMirrorsAndReplays`, `TestAMirrorsSkipEndsNoOtherWalk`, `TestALatePublisherReadsWhatWasErasedOnASharedChain`.
