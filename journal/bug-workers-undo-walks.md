# Workers undo each other's walks of long, flaky chains

**Found by** a model that did not write the code (`ingest/workers-undo-each-others-walk`).

**How it shows.** Six chains were not ingested, although their publishers had served over 1.5 times the requests needed.

**Cause.** Whichever worker first notices that the publisher is back takes the chain, and the other drops its unfinished walk.

**Open.** No fix has been tried. Nothing is lost, and no answer is wrong. CI runs the script, and expects it to fail.
