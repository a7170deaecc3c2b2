# The gateway reported a published IPNS record as a failure

Found by a model that did not write the code.

**How it showed.** A fallback that confirmed a record with 201 or 204 gave the reader 502.

**Cause.** Only 200 counted as success.

**Fix.** Any 2xx does, and the reader gets 200. It costs nothing.

**Tests.** `TestAFallbackMayConfirmARecordWithAnySuccess`.
