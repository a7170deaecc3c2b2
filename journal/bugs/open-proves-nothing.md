# `catalog open` and `provider allow` succeeded after a reindex although content was not back

**Found by** a model that did not write the code (`operator/open-takes-204-for-done`, `operator/open-ignores-rewound-chain`, `operator/allow-after-reindex-shows-nothing`, `tools/later-publisher-reads-absent`, `tools/reindex-revives-later-removal`, and after the first fix `chains/open-ignores-later-fork` and `ingest/allow-shows-before-catching-up`).

**How it showed.** The index opened after one empty head, during a second reading, and without publishers that came after the backup. Acknowledged content read as absent, and removed content was back.

**Cause.** `open` asked only whether each chain of the backup had once reached some head. `allow` waited only for its own step.

**Fix.** `open` needs every entries link of the backup. The kept orders also hold each publisher's address and cursor, which its chain must reach. `open` lists what is missing, and what it cannot rule out, such as a fork since the backup, and refuses. `allow` waits for what the reindex left out, and its provider shows only once its chain has caught up.

**Test.** `TestAnIndexIsOpenedOnlyWithWhatCameAfterTheBackup`, `TestNothingShowsUntilARefillEnds`, `TestADeniedProviderIsRefilledOnceItIsAllowed`, `TestAProviderThatWasDeniedAtAReindexShowsOnlyOnceItHasCaughtUp`.

**A regression,** found by a model that did not write the code (`operator/upgrade-in-reindex-opens-early`). After an upgrade during a reindex by release 92966d8, `open` listed nothing, since that release leaves a chain only its addresses. A chain that has addresses, and has not reached a head, counts as behind. `TestChainOfTheFirstReleasesReindexIsBehindUntilItReachesItsHead` shows it.
