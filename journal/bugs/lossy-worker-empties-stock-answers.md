# While a worker lost its large packets, go-libipni's reader said "nobody"

Found by a model that did not write the code (`tools/lossy-worker-empties-stock-answers`).

**Cause.** Workers tried each other's URLs with `/health`, whose answer fits in a small packet. And a worker that the catalog knew to be lossy was on no list of URLs to try, so that reader was refused for as long as it lasted.

**Fix.** Workers read the first 64 KiB of each other's `/providers`. A URL that answers `/health` and not that counts as hanging even on one worker's word, since no firewall explains it. A worker that knows of its loss declines `/providers` in a few bytes, so readers go on to the next and their lookups succeed.

**What failed first.**

- Asking with `Connection: close` got the answer through the script's filter in 0.6 s, where a reader's kept connection hung. The tries now keep theirs, as readers do.
- Tries of a cut-off worker filled its 16 places for lists, and the prompt 503 then made it look sound. They now wait in turn for one shared list, which is kept a second longer for each 64 KiB of it.

**Not built.** Declining whenever another worker reports a stall. A slow catalog stalls all of them, and a reader behind a balancer would take the 503 for an absent provider.

**Tests.** `TestAURLWhoseListOfProvidersStopsHalfWayIsReported`, `TestAURLThatAnswersOnlySmallRequestsStopsReadersWhoeverSaysSo`, `TestAWorkerWhoseStepsAreLostIsStillTriedAndDescribesNoProvider`.

**Beside old workers.** One of release ab2859b0 fetches the whole list for each try. With 3,800 providers, two new workers took it from 0.03 to 0.3 of a core, and the leader from 0.08 to 0.4. So running workers are tried with `/health` until the rise. After it the leader took 0.06, and no lookup was refused. Four elections refused none either, and a catalog that was paused for 3 s refused them for 0.3 s longer than in that release.
