# A deleted provider that returned without some entries stayed out, if its server answered 404 to every URL with a query

Found by a model that did not write the code.

**Cause.** Giving entries up needed a block from past caches, and such a server sends the same bytes as a misrouted one behind a cache. No release had it.

**Fix.** Here waiting protects nobody: it keeps the whole provider out of answers, and entries that are given up are still asked for. So after a deletion, that doubt only makes the grace 30 s. The entries are then asked for at the next poll, and ever more rarely up to once an hour. A reindex still waits, since it could otherwise open without them.

**The same mistake elsewhere,** found by its fixer, from reading. The mark that a provider has returned was never cleared. So any later reindex gave up its missing entries without `skip-missing`. Under rules 6, a new refill clears the mark of one that has ended.

**Cost.** If a returning provider's server is misrouted behind a cache for over 30 s, part of its content shows before the rest.

**Tests.** `TestOnlyADeletedProviderGoesOnWithoutEntriesThatAMisroutedServerMayHave`, `TestAReindexWaitsForTheEntriesOfAProviderThatWasOnceDeleted`, `chains/returned-provider-stays-deleted`.
