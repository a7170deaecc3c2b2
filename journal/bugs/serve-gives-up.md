# `publish --serve` ended by itself

Found by a model that did not write the code.

**How it showed.** After a failed announce, on a full disk or at `--timeout` it exited, and the provider was later hidden (`publish/serve-gives-up`).

**Cause.** It served only after a first success, and every run wrote `indexes.json`.

**Fix.** It reports a failure, goes on serving and tries again. The file is written only when it changes. Of a refusal's body, 512 bytes are shown, quoted.

**Test.** `TestServeOutlastsFailures`, `TestARunWithNothingNewWritesNothing`.

A model that did not write the code then suspected that a 404 at the start, as from a proxy, still ended `--serve`, since it looks like another index at that URL. It did. A `--serve` that asks for no change goes on serving, and announces nothing until the index shows that it is the same (`TestServeOutlastsA404AtItsStart`).
