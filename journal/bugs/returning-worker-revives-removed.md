# A chain that turned up after a forced opening revived or removed content

**Superseded** by [the rule for the order after a restore](../order-after-a-restore.md): such a chain now waits, and a mirror does not.

Found by a model that did not write the code.

**How it showed.** `catalog open --force` did without the only worker that knew a second publisher's chain. When the worker returned, or the publisher announced, that chain was applied after its provider's later changes.

**Cause.** The provider was in answers by then, so no doubt about the order held it. Changes after a chain had caught up were not compared at all.

**Fix.** Each chain of a provider with several publishers remembers which contexts it has changed since the restore. If a late chain changes one of those, the provider is held for their unknown order. An advertisement that a note shows to be from before the restore is superseded if its context was begun since. A note that comes after the opening holds its providers, as it would have before.

**Cost.** The entries of such a superseded advertisement stay missing, even if no removal followed it. Up to 2.5 kB for such a chain. Past 256 digests, every context counts as changed. So a publisher that was allowed before an opening without a worker, and begins after it, may hold its provider until `provider accept-rollback`.

**What remains.** A late note holds nobody once rows from after the backup have been swept, since its head may be among them. A chain that caught up at a stale address counts as late only once its worker returns.

**Tests.** Those in `internal/ingest/chain/late_test.go`, `operator/returning-worker-revives-removed`.
