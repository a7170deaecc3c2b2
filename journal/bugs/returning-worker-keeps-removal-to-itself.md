# A worker that returned after a forced opening told nobody of a removal

Found by a model that did not write the code.

**How it showed.** The only worker that knew of a provider's move and removal was down at `catalog open --force`. The content stayed listed after it returned. After [an earlier fix](stale-notes-are-recalled.md), it stayed through the next reindex too.

**Cause.** Workers told only a closed index, and that fix dated their notes whether or not they had.

**Fix.** A worker also tells an open index what the restores before it have lost, and dates nothing until it has. The chain then catches up at the noted address.

Since [a later fix](returning-worker-revives-removed.md), the provider is out of answers meanwhile.

**Tests.** `TestANoteThatNoIndexHasBeenToldIsNotDated`, `operator/returning-worker-keeps-removal-to-itself`.
