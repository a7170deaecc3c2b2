# Readers kept using a relay that had no working front

Found by a model that did not write the code.

**How it showed.** Half of a gateway's lookups failed beside a sound relay (`clients/reader-keeps-relay-without-fronts`).

**Cause.** The relay could still connect, so it forwarded each request. A reader may send only an unforwarded one to another relay.

**Fix.** After a failed or late try, the relay asks each find URL for `/ready` and for the key. While none gives either, it refuses streams' requests unsent. That holds for all of its readers at once, so the index cannot move one of them by how it answers a lookup. When the index returns, the refusals last until the next check.

**Tests.** `TestAReaderLeavesARelayWhoseFrontsAreNotReady`.
