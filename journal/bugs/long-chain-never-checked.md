# `publish` never finished checking a long chain at a distant index

**Found by** a model that did not write the code.

**How it showed.** With 4,000 live advertisements and a round trip of 150 ms, a run without `--context` always timed out, and so did every run on a folder of release 202b94c (`publish/long-chain-never-checked`).

**Cause.** It asked for one status at a time, within `--timeout`, and kept no progress.

**Fix.** It asks for 32 at once, and each 32 that are acknowledged start `--timeout` afresh.

**Test.** `TestEarlierAdvertisementsAreCheckedManyAtOnce`.
