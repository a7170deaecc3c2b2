# One of two workers lost its outgoing HTTP, and go-libipni's reader was refused everywhere

Found by a model that did not write the code. No release had it.

- **Showed:** `tools/cut-worker-refuses-stock-reader`. Both URLs answered the reader, and status blamed the sound worker.
- **Cause:** [A running worker's URL counted as hanging](replacing-a-worker-forgets-the-hung-one.md) if it did for all others. With two workers, that is one.
- **Fix:** Each worker tries its own URL too. A lone accuser is believed only if the accused does not reach itself.
- **Cost:** With two workers, nothing notices a firewall that lets a worker reach its own URL. It looks just like a cut link between the two.
- **Test:** `TestALoneAccuserIsNotBelievedIfTheAccusedReachesItself`.
