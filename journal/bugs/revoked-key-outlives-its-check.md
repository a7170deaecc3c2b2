# A request that an old list of keys had let in was answered after the revocation

Found by a model that did not write the code.

- **Showed:** `operator/paused-front-serves-revoked-key` and `operator/revoked-key-gets-metadata`. A front that was paused or cut off during `reader revoke` answered lookups, downloads of records and `/metadata` once it had caught up.
- **Cause:** A key was checked only on arrival. Everything that made the answer safe came later, and went by the newest list: the front's readiness, and the map version that it gives the nodes. A retry of `/metadata` had no account at all.
- **Fix:** Every request keeps its account, and `Server.lapsed` checks that after the answer has been read. A front follows a map's list before it states that map's version, so a node's check now covers the account too, and no older version needs to be forwarded. A node checks a front's version again at the same point. The find URL's paths are one table.
- **Tests:** `TestEveryEndpointIdentifiesChargesAndChecksAgain`, which fails for an endpoint without a sample, `TestNoAnswerLeavesForAKeyThatWasRevokedWhileItWasRead` and `TestRetriesOfMetadataKeepTheirAccount`.
- **Cost:** a few atomic loads for each answer, with no lock or allocation.
