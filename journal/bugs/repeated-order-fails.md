# Repeating `front forget` or `ingest forget` failed

Found by a model while it extended the table of orders. An operator whose command was killed could not safely run it again: the order was in force, and the repeat exited with 2.

**Cause.** The order removes the thing that it is about, so a repeat looked like a mistake.

**Fix.** With nothing to forget, the command succeeds if the history has that very order, and the front or worker has not come back. It costs one reading of the history.

**What we undid.** We did the same for `provider skip --ad` and `provider accept --ad`. A model that did not write the code showed that the history does not prove such an order to be in force: a cancelled rebuild discards its skips. We later made the same mistake again, and that model's script caught it.

**The fix for those two.** A repeat succeeds only if the chain's own state also shows the order. Every running rebuild must have gone past the advertisement. Without a rebuild, it must be `skipped`, or else accepted or passed. In any doubt the command fails, as before.

**Tests.** `TestStatusMissesDeadFronts`, `TestASkipThatWentWithItsRebuildIsNoLongerInForce`, `chains/repeated-skip-does-nothing`.
