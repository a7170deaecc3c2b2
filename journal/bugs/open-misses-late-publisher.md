# `catalog open` missed that a later publisher's order was unknown

**Superseded** by [the rule for the order after a restore](../order-after-a-restore.md): such a chain now waits, and a mirror does not.

**Found by** a model that did not write the code (`operator/restore-orders-late-publisher`).

**How it showed.** A publisher was allowed after the backup, and added a context that the provider's own chain removed. After the restore the addition came second, and `open` succeeded.

**Cause.** Only chains that the backup or the orders knew counted as catching up, and raised doubts. The orders are saved by `allow-publisher`, before that publisher has a chain.

**Fix.** Every publisher that the policy allows counts as catching up, until it reaches a head.

**Test.** `TestAPublisherThatTheOrdersOnlyAllowIsOrderedToo`.
