# A reindex doubted the order of a publisher and its own mirror

**Superseded** by [the rule for the order after a restore](../order-after-a-restore.md): such a chain now waits, and a mirror does not.

**Found by** the chain generator, once it stopped accepting every doubt that `catalog open` named.

**How it showed.** After a reindex, a publisher and its mirror each applied a part of their one chain. `catalog open` said that their order was not known, and `--force` left the provider out of answers.

**Cause.** The order counted as known only if an advertisement came directly after one that the other had applied. A rejected, skipped or other provider's advertisement between them hid that, and so did one that both had begun.

**Fix.** While it catches up, a chain remembers the furthest advertisement of each other chain that it has gone past. The order is known if that is no earlier than the other's last for the provider, or if it has come to that very advertisement. That costs a few bytes in two rows.

**Tests.** `TestAMirrorAndItsPublisherCatchUpInAKnownOrder`, `TestTwoChainsThatBeginOneAdvertisementCatchUpInAKnownOrder`.
