# Two workers undid each other's walks at a publisher that was often down

**Found by** a model that did not write the code.

**How it showed.** A chain of 1,800 advertisements, up for 3 s in every 9, got through with one worker and never with two (`ingest/workers-undo-each-others-walk`).

**Cause.** After each outage, whichever worker noticed first took the chain. Its first step voided the other's unfinished walk.

**Fix.** A worker whose step would undo another's walk says so with its reach, and loses ties. If it gets the chain all the same, it first probes for 3 s, in which the other hears of the recovery and goes on. That delays a takeover in the middle of a backlog by as much, unless the other worker is gone.

**Tests.** `TestAProbeYieldsToAWalkThatAnOutageHasInterrupted`, `TestAnOutageLeavesAChainWithTheWorkerThatWalksIt`. Only the script covers the 3 s.
