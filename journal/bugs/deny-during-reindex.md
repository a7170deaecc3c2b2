# A provider that was denied during a reindex came back with removed content

**Found by** a model that did not write the code (`chains/deny-during-reindex-revives-removed`).

**How it showed.** A chain was stuck before a removal that had been acknowledged after the backup. The operator denied its provider, opened the index, and later allowed it. It showed as it was in the backup.

**Cause.** `open` does not wait for a hidden provider, which is held back instead. That was done only for one that was in the backup, and hidden when its entries were dropped.

**Fix.** A provider is held back whenever it is hidden, or first stored, while a chain of it has yet to catch up.

Its next tester found that `open` does not list a denied provider's doubts either, such as a fork since the backup, and that `allow` ignored them (`chains/allow-after-restore-drops-doubt`). A doubt holds the provider back too, until `provider skip`.

**Tests.** `TestAProviderThatTheIndexOpenedWithoutShowsOnlyOnceItHasCaughtUp` and `TestADoubtAboutADeniedProviderIsToldWhenItIsAllowed`.
