# `publish --serve` ended by itself

Found by a model that did not write the code.

**How it showed.** After a failed announce, on a full disk or at `--timeout` it exited, and the provider was later hidden (`publish/serve-gives-up`).

**Cause.** It served only after a first success, and every run wrote `indexes.json`.

**Fix.** It reports a failure, goes on serving and tries again. The file is written only when it changes. Of a refusal's body, 512 bytes are shown, quoted.

**Test.** `TestServeOutlastsFailures`, `TestARunWithNothingNewWritesNothing`.
