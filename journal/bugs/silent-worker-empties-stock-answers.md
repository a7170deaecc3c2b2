# While one worker hung, IPNI's own reader said nobody

Found by a model that did not write the code.

**How it showed.** One of two workers was paused. go-libipni's private reader, which had both ingest URLs, gave empty answers and no error.

**Cause.** That reader asks the URLs in turn under one deadline, and hides their errors. `/encrypted/` answered as long as any worker was up.

**Fix.** In format `ipni`, workers ask the URL of each expected worker that is down. If it neither answers nor refuses within 1 s, `/encrypted/` gives 503 for content that has providers. That lasts until the worker returns, another starts in its place, or `ingest forget` gives it up. So that reader loses availability, even behind a proxy that would have failed over. Other readers are not affected.

It takes up to 4 s to notice. A first version [forgot the URL](hung-worker-is-forgotten.md). It also let a restarted worker take the silent one's place, and asked `/ready`, which a worker without its catalog answers at once (`tools/cut-worker-empties-stock-answers`).

**Tests.** `TestOnlyAnAbsentWorkerWhoseURLHangsIsReported`, `TestARestartedWorkerReplacesNoOther`, `TestAWorkerThatHangsStopsReadersUntilItReturnsOrIsForgotten`, `tools/silent-worker-empties-stock-answers`.
