# Four small faults of `restore --until` and `archive verify`

Found by a model that did not write the code. None gave a wrong answer, and no fix has a cost.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `--until` asked for `--accept-rollback` if the running original got a command meanwhile. | It read `admin/orders` after the archive's end. | Every restore reads that file first. | `operator/until-refuses-live-original` |
| The new index's status asked for an announce from a publisher that had been allowed after the point, and revoked. | The `allow` is left out, so the policy did not list the publisher as revoked. | The restore awaits no such publisher. | `TestNoAnnounceIsAwaitedFromAPublisherThatWasAllowedAndRevokedLater` |
| The new index had the default `--outlast`. | The period was dropped with the original's panels. | It keeps the period of the point. | `TestASeparateIndexKeepsTheOutlastPeriodAndNoPanel` |
| `archive verify` exited with 1, as for damage, when the store answered 503. | Every error counted as the archive's. | A store that cannot be read gives 2. | `TestAStoreThatCannotBeReadIsNotCalledDamaged` |
