# A crowd of long backlogs got a worker killed again and again

Found by a model that did not write the code.

- **Showed:** `limits/walks-kill-worker-for-ever`. With 420 providers of 5,000 small advertisements each, a worker of 1 GiB was killed every 25 s, and applied nothing.
- **Cause:** All chains walked at once, and nothing counted their stretches, verdicts and batches: about 2 MB each. Batches were read ahead first, and counted afterwards.
- **Fix:** A round takes the bytes of each stretch, batch or page of debts from one share before it reads them. It waits only while it holds none, and the oldest round goes first. Reading ahead reserves its bytes too. See [a worker's budget](../a-workers-budget.md).
- **Test:** `TestACrowdOfWalksStaysWithinItsShareAndLetsAQuietChainPass`, which held 22,000 advertisements without the fix against a bound of 3,098, and `TestSlowPublishersThatHoldAllMemoryPassItOn`.
