# A publisher that asked for a pause was hidden as silent

**Found by** a model that did not write the code (`chains/retry-after-counts-as-silence`).

**How it showed.** One `Retry-After: 3600` for a block hid or deleted a provider under `--hide-after` or `--delete-after`, although it would have answered every request for its head.

**Cause.** The worker sent no request during the pause, and counted that as the publisher's silence.

**Fix.** A request that was never sent counts for nothing. So a publisher that only ever answers with a long `Retry-After` expires more slowly.

**Tests.** `TestAPauseThatThePublisherAskedForIsNoSilence`.
