# After a forced opening, a late chain can lose its additions, or bring back old addresses

**Superseded** by [the rule for the order after a restore](../order-after-a-restore.md): such a chain now waits, and a mirror does not.

Found by a model that did not write the code.

**Cause.** [A late chain](returning-worker-revives-removed.md) raises a doubt about the order only if another publisher has changed the same context. Addresses belong to no context.

A late chain's additions are also passed over if their context has been begun since the restore, although no removal may follow them.

**Open.** We tried passing over only the removals. Both publishers' hashes were then absent, here and in `operator/returning-worker-revives-removed MODE=loss`, which is worse. No fix has been tried for the addresses. `operator/late-chain-after-forced-open` shows both (also `MODE=address`), and is expected to fail.
