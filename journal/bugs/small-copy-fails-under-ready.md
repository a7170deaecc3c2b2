# A relayed gateway whose `--records-mib` was too small failed most lookups, while `/ready` succeeded

Found by a model that did not write the code (`clients/small-copy-fails-under-ready`).

**Cause.** Since it [no longer falls back to whole records](stalled-download-marks-a-gateway.md), a full copy counts as downloaded. `/ready` looked up random hashes, which need no record.

**Fix.** `/ready` uses `Client.ProbeAsync`, which fails if its answer may refer to records and no complete version of the copy goes with it. The error names the flag. That also covers a copy that is outgrown later, or is being downloaded again. A lookup now prefers a complete version to a newer one that lacks a page, so a burst of new contexts does not fail `/ready`.

**Cost.** Gateways of one size become unready together when the index outgrows them. They still answer what they can. Falling back would let the index mark a gateway, so the default behind a relay stays no copy.

**Test.** `TestAProbeFailsWhileAnyHashWouldForWantOfRecords`.
