# Chains that waited for a turn kept their entries

Found by a model that did not write the code.

- **Showed:** `limits/backlogs-outgrow-worker`. 420 providers with 100,000 hashes each got a worker of 1 GiB killed, and 3,000 one of 4 GiB.
- **Cause:** A chain gave up its turn after a step, and kept up to 2 MiB of pieces. The next chain got the turn whatever was held.
- **Fix:** Once half of the share for entries is held, a chain fetches nothing ahead, and uses up its pieces before it passes its turn on. Chains that hold entries queue ahead of most that hold none. A piece that arrives without a turn is dropped past one and a half shares. See [a worker's budget](../a-workers-budget.md).
- **Test:** `TestACrowdOfLargeAdvertisementsStaysWithinItsShare`. Its case `near` held 264,000 hashes without the fix, against a bound of 100,000. Its case `slow` passes either way, and guards the path for slow publishers.
