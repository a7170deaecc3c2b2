# Acknowledged advertisements read `in-progress` again

**Found by** a model that did not write the code (`catalog/acknowledged-reads-in-progress-again`).

**How it showed.** With one group down, `provider deny` and `allow` succeeded, and all of the provider's advertisements read `in-progress` until the group was back.

**Cause.** Status waited for the order to be acknowledged, which an unserved group holds back. Lookups show an order once it is visible.

**Fix.** Status waits only until then, as the command does.

**Tests.** `TestADenialShowsInStatusWhileAcknowledgementsWait`.
