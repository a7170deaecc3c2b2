# A hanging worker's URL was forgotten, and IPNI's own reader said "nobody"

**Found by** a model that did not write the code.

**How it showed.** One worker hung and the other was killed and restarted, or a worker's machine was shut down in good order. go-libipni's private reader then gave empty answers (`tools/hung-worker-is-forgotten`, `MODE=crash` and `MODE=shutdown`).

**Cause.** Only the other workers' memory had the URL, and nobody tried that of a worker which had stopped.

**Fix.** The catalog stores each worker's URL with the list of expected workers, and keeps it after an orderly stop. It goes when the worker is forgotten, or a new one takes its place. While any worker is absent, readers are sent on only once a running worker has tried the absent URLs. Status names a URL that hangs.

**Cost.** In format `ipni`, turning off the machine of a stopped worker now refuses that reader until `hushdex ingest forget`. The stored list has the URLs at its end, so one from 949f21bb reads as having none. A worker that has not run since that release is therefore not tried.

**Tests.** `TestAnAbsentWorkersURLIsWatchedAfterEveryProcessHasRestarted`, `TestAListWithoutURLsIsStillRead`.
