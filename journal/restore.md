# What a backup of the catalog can restore

**Partly superseded:** later keys and policy are kept, see [operators-word](operators-word.md).

## The problem

The catalog's table is small and the entries are on the nodes, so a backup of the table looked like enough. It is not. By the time it is needed the nodes are past it: they hold generations whose numbers the restored ledger would give out again, and lack ones that it thinks are live. The steps between are in no log.

## The options

None was measured; they differ in what they can promise.

| Option | Verdict |
|---|---|
| Reconcile: jump the counters, remove what is newer than the backup, and let the chains replay | Rejected. Until a chain has replayed, readers would see it half rolled back, with no error. Shards may also have moved since. |
| Back up the nodes too | Rejected. It copies terabytes that the providers still serve. |
| Restore exactly, and let nodes that have moved on refuse | Built. It suits a move to other machines, with the workers stopped. |
| Keep only what cannot be fetched, and ingest again on empty nodes | Built, as `--reindex`. It always works, and takes as long as indexing from scratch. |

The backup is read through the same paged loan of one table state that a lagging member uses, so the leader writes no second copy.

## Two traps

Our first `--reindex` answered while it refilled, with a warning in the docs. That is a false "not found" for content that was acknowledged. Such a catalog now grants no lease until the operator opens it, and the command checks that every chain is back.

After `--reindex`, one index of the log means two different tables. An old member that the operator forgot to empty would have won the election and fed its log to the restored one, which would have diverged without a word. Each restore therefore starts a *lineage*, a hash of the backup and of the edit, and members of different lineages ignore each other and say why.
