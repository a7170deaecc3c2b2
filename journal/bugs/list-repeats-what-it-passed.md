# A mirror's list never skipped missing entries, and held up its provider

Found by a model that did not write the code, with the chain generator (`SEED=9112 WORLD=9112001 ROUNDS=2 F=all`, about once in seven runs).

**How it showed.** After a late permission, a mirror waited for good at an advertisement whose last chunk was gone, in spite of `skip-missing`. The provider's count of hashes kept growing.

**Cause.** The advertisement before it had been applied by another chain. A list keeps the mark of one that it only passes, so each round passed it again. That discarded the next one's committed pieces, and fetching those again restarted the 2 s for which a block must fail.

**Fix.** A round plans nothing up to and including its cursor. It costs nothing.

**Test.** `TestAListThatWaitsDoesNotRepeatWhatItHasPassed`.
