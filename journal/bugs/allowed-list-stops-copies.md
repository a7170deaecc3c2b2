# Allowing a few hundred hashes made copies refuse every lookup

Found by a model that did not write the code.

- **Showed:** `clients/allowed-list-stops-copies`: after `content allow` of 800 hashes during ingestion, a copy needed over 54 s, and refused meanwhile.
- **Cause:** A copy asked for four slots at once, and each request kept one of the exporter's turns until the next file of changes.
- **Fix:** A copy asks for about 16 MiB at once, in 4 to 128 requests, and in four after a failure. The exporter lets up to 16 MiB of replies wait without their turns. The 800 take 15 s.
- **Left:** [A longer repair](../copy-repairs.md#what-is-left) still ends in refusals.
- **Tests:** `TestALocalCopyAsksForAllTheSlotsOfALargeAllowTogether`, `TestARequestThatHasEndedItsTurnHoldsNobodyUp`.
