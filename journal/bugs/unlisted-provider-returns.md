# An extended provider that was taken off a list returned when a forked chain was read anew

**Found by** a model that did not write the code (`ingest/reread-revives-extended-provider`).

**How it showed.** After a fork from before the list was cleared, and a reset, it was in every answer again.

**Cause.** Only removed contexts left a record.

**Fix.** The ledger keeps who was taken off each list, until a new advertisement lists it again. An advertisement that is read again lists none of those. So a list need no longer be left out for a later one that has entries, which lost it if that one was then rejected or skipped.

**Test.** `TestAnUnlistedProviderStaysOutAfterAFork`, `TestAChainThatIsReadAnewEndsWithTheListThatIsInForce`.
