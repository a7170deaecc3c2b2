# After a late permission, a busy provider never started

**Found by** a model that did not write the code (`chains/busy-chain-outruns-its-list`).

**How it showed.** A publisher 150 ms away made 150 advertisements a second. After `allow-publisher`, not even its first was applied, and `Lag` hid that.

**Cause.** A list applied nothing until all of it was fetched, at 16 advertisements a round trip, while the chain kept adding to it.

**Fix.** Each turn fetches for half of its time, at the publisher's own pace, and applies what it has. `Lag` counts the rest of the list. The unfetched part may hold a removal, so until it is there nothing is skipped, and an open gap waits.

**Tests.** `TestEachTurnOfALongListAppliesSomeAndCountsTheRest`.
