# Three restores that no program can tell from a sound one

Each was suspected from the code, and each does happen. In each, everything that the programs can read is the same as in a case where they must go on. So the manual names them, and nothing refuses them.

## Orders are undone, and every worker's folder is lost

A second machine gave an order after the file of `--keep` was saved. The members' and the workers' folders were the only other places that knew. With those gone, the restore sees just what it would had no such order been given. The same goes for [a raise of `--outlast`](bugs/rollback-goes-unnoticed.md), if the new members lack the flag.

We considered making `open` refuse unless a worker brings its folder. That tells the operator nothing about any order. It would ask again for the word that `--keep` has given, in every restore after a total loss. If one such folder turns up later, [lookups stop](bugs/restore-undoes-orders.md).

## A drill replaces `admin/orders`

A drill on copies of the members' folders is a cluster that has [moved with its disks](../docs/catalog.md#replacing-adding-and-removing-members). A drill at production's node addresses is the restore that takes production's place. If either also uses production's copy of the credentials, its orders must be saved as the real cluster's would be. The one difference is that production goes on elsewhere, which the drill cannot see.

The file is replaced only by a state that has all of its orders. Production's next order or backup then finds one there that it lacks, leaves the file alone, and says so (`operator/fork-replaces-orders`). A drill with its own copy of the credentials touches nothing.

## A restore goes into the wrong `--dir`

Empty members and empty nodes are a new index, which rightly answers that nobody has anything. Only the workers' folders may know of an earlier one. But no lookup waits for a worker, and to start afresh with the old workers is allowed.

The nodes do know until they are emptied, and refuse a catalog that is not theirs. So the manual has the operator see the restored catalog in `status` before emptying them. `catalog open` also fails on such an index, and says why (`operator/interrupted-restore-opens-empty` with `HOW=wrong-dir`).

## A second look

Another model tried to refute these, and the two in [the archive's manual](../docs/archive.md#restoring-the-catalog).

| Mistake | Outcome |
|---|---|
| The wrong `--dir` | Refuted in part, and fixed: [a new index waits for a worker](../docs/runbook.md#wrong-folders-rollbacks-and-restores), whose folder stops it. |
| Lost commands, or an archive's lost end, with every witness gone | It stands. No byte that is left depends on them. If a worker is left, [its note of the shard map](bugs/replaced-nodes-vouch.md) now shows a lost change of groups too. |
| A drill on copies while the real catalog is down | It stands. That is how a cluster moves. |
| An old catalog that runs on, cut off from the store | It could be stopped by a lease from the store, which a restore would wait out. But every outage of the store would then stop all lookups, to guard against a step that was left out. Not built. |
