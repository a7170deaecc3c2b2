# go-libipni's private reader said "nobody" if a worker's URL hung behind a firewall, or while another worker was replaced

Found by a model that did not write the code.

**How it showed.** One worker hung, and a second was replaced under a new name. Or packets to a running worker's URL were dropped. The reader then gave empty answers under a Healthy status (`tools/replacing-a-worker-forgets-the-hung-one`, also `MODE=firewall`).

**Cause.** A new name took the place of the first absent worker, whatever its URL. And only absent workers' URLs were tried.

**Fix.** A new worker replaces the one that had its URL, if there is one. It ends the watch on another URL only if that is known not to hang.

Workers also try the URLs of those that run. Such a URL stops readers if it hangs for every worker that tries it, and the log says that it was once reached. Without that condition, a firewall between workers would refuse this reader for good after an upgrade. `hushdex ingest forget` clears that note.

**Left.** Nothing notices a URL that hangs only for the reader, or a running worker's that no other has ever reached.

**Cost.** In format `ipni`, each worker asks each other one for `/health` once a second. If a dead worker's URL hangs and its successor has another, this reader is refused until `hushdex ingest forget`, which status names.

**Tests.** `TestANewWorkerEndsTheWatchOnNoOtherURLThatMayHang`, `TestARunningWorkersURLStopsReadersOnceItBeginsToHang`, `TestTheURLsOfOtherRunningWorkersAreTriedToo`.
