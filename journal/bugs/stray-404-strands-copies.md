# A few seconds of 404 made copies download everything again

Found by a model that did not write the code.

- **Showed:** `clients/stray-404-strands-copies`: the exporter withdrew its changes and its base.
- **Cause:** [The archive's cure](stray-404.md) was in the archive, and not in the object store.
- **Fix:** A bucket's `Get`, `Exists` and `Delete` take a 404 for absence only if a listing lacks the name. A copy gives up a base's records only after 10 s of 404.
- **Cost:** One more request for each object that is missing, and so for each file that an exporter writes.
- **Tests:** `TestOnlyAListingShowsThatAnObjectIsAbsent`, `TestOneStray404CostsACopyNothing`.
