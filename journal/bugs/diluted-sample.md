# A run of repeats was judged new by a sample that read nothing

**Found by** a model that did not write the code, as a failure of `filestore`'s `TestConformance` with the seed 9429816714054736235.

**How it showed.** `Dedup` left twins in a run although it had read nothing from the disk. No answer was wrong: a twin only takes space.

**Cause.** The store was wrong, not the test. Every entry whose slot had a file on disk counted as undecided, even if that file's directory, which is in memory, had no block for it. Sixteen such entries filled the sample, found nothing at no cost, and had the rest let through, however many were repeats.

**Fix.** An entry is undecided only if a file has a block that could hold it. The conformance test also takes its seed from package `seeded`, as all other property tests do.

**Tests.** `TestRepeatsBehindNewEntriesAreDropped`, and the failing case in `filestore/testdata/rapid`, which `TestConformance` replays first.
