# Three slow copies kept a fast one from its base

Found by a model that did not write the code.

- **Showed:** `clients/slow-copies-starve-a-fast-one`: beside three copies at 1 Mbit/s, a fast one took 45 s in place of 2.
- **Cause:** A part's memory was counted only once it had been read, so eight requests could all take the same room. And each place that the fast copy gave up went to a slow one.
- **Fix:** `ReserveSpareMemory` counts a part before it is read, and keeps half of the bases' memory for addresses that have next to nothing under way. The fast copy takes 3 s.
- **Left:** By computation, slow readers at over a dozen addresses still fill it (`TestKnownIssueSlowReadersAtSeveralAddressesKeepADownloadWaiting`). So do a few behind a trusted proxy, whose connections each count as an address.
- **Test:** `TestSlowDownloadsAtAFewAddressesLeaveRoomForAFastOne`.
