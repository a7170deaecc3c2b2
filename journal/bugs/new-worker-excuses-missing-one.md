# A new worker let a reindexed index open without an old worker's notes

Found by a model that did not write the code.

**How it showed.** A worker that was added after the backup started first. `catalog open` succeeded without a publisher that only the old worker knew.

**Cause.** A new worker takes the place of an expected one that is down, and did so in a closed index too.

**Fix.** A closed index replaces no worker. One that will not return needs `ingest forget`, as does one that returns under another name.

**Tests.** `TestAClosedIndexAwaitsEveryExpectedWorkersNotes`, `operator/new-worker-excuses-missing-one`.
