# Testing small contexts

We tried to break [small contexts](small-contexts.md) and [their store](inline-records.md): first by reading the code, and then with one test for each suspicion. Reading found four bugs. Random runs found none.

## What was wrong

| Bug | Effect | Test |
|---|---|---|
| A refill from the archive stored the log between pages of records. | It lost the logged entries of every context on a later page, large or small. Denials are such entries. | `TestARefillKeepsTheLogsEntriesOfContextsOnLaterPages` |
| A slot that was dropped for damage during a refill still counted as followed. | An archived page made it whole, without the entries since. | `TestAnArchivedPageDoesNotMakeADroppedSlotWhole` |
| A pending shard map put no metadata key in doubt. | A former owner gave 404 for a new small context, so the stock reader would leave out its provider. | `TestAnAliasIsInDoubtOnceItsSlotMayHaveMoved` |
| Looking for a repeat read every entry of its key, with the inline records. | 158 kB for each repeat where 1,000 uploads share a block, and so a quadratic reset. It is now under 10 kB. | `TestARepeatIsFoundWithoutReadingItsKeysOtherContexts` |

The first three have one shape: an old rule was kept after its reason had gone. A store may ignore entries, or drop a slot that it is copying, *because a later page brings them*, and an archived page is not later. An alias needed no doubt about the map *because every node had it*, and a small context's is in one shard.

A refill now copies all records before it stores any log. A copy from other nodes cannot wait like that, since the members would trim the log. The archive keeps it.

**The simulation misses the first bug,** also with pages of 300 bytes in place of 512 KiB: 24 seeds passed without the fix. It needs a context from before the copy that gets entries after it, and the log to overtake the records.

## What is left

- A conversion could fill a disk. That is [fixed since](room-for-uploads.md).
- **A node that replays a removal answers for its metadata key for 10 s again.** The entries stay gone. We saw it after a restart, and after the nodes were emptied.

## What held

**On real processes,** in format `ipni` with two groups and a front. Up to 30 contexts were added, renewed, grown and removed at random. The cluster was upgraded from f9691e9, given limits of 0, 1,000 and `auto`, emptied on every node, reset, rebuilt and restarted. After each step we looked up every hash (up to 487) through three gateways that ran throughout, two of them f9691e9's. We also asked all seven servers for every metadata key. Only the 10 s above showed. The members had not trimmed their log, so this is no test of a refill from the archive.

**In the simulation,** with tiny pages of records, a flush every second and no wait before overrides are merged: 24 seeds each of lost groups, and of small contexts that change during moves.

**By reading only:**

- Dropping overrides, against a flush, a merge, a lost file, a crash, and a move that is cancelled and begun again.
- Checkpoints of the liveness log, against a flush in between and a failed manifest.
- Reading one key in pieces, with files that have no inline records.
- Twins with different records, and alias entries through small, large and small again.
- Pages of records that are older or newer than the log that is replayed.
- Remembered answers, and readers' and fronts' copies, when a context turns small or large.
- That a provider's number is never used again, and that a step with advertisements does not swap a live chain's provider.

We did not run a reindex, or a conversion on a small disk.
