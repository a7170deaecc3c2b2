# Unequal machines

Every group had an equal share, and the leader knew nothing of disks. It gave a place to a spare of 10 MiB beside one with room, and the order stuck (`catalog/small-spares-are-taken`). The advice for that, `group cancel`, did nothing and exited with 0 (`catalog/cancel-leaves-stuck-replacement`).

## What a node reports

- **Capacity** decides shares. It is the disk's size, or `--capacity-mib`. *Free space plus the store* would suit a shared disk better, but it changes from second to second, so equal machines would get unequal shares and `group balance` would never be done. Even sizes drift on some file systems, so a group within 1% of its share counts as balanced.
- **Room** decides what fits. It is the lesser of the capacity that is unused and the free space beyond the reserve.

Both are in the report's extension, which ab2859b0 skips. Nothing is logged: the map already allowed any shares. If one node of a group cannot tell its capacity, shares are equal, as in that release. If no node of a group has reported, the command is refused, since equal shares would then be a guess. A node measures its disk as it opens its data, because the first groups can form from its first report.

## The estimate

A slot is taken to weigh what its owner's smallest sound copy stores in entries, divided by its slots. The smallest, since a node that has just given shards away still has them for some seconds: 28.4 MB against 18.9 in one trial.

| With 2.1 million hashes | Estimate for a node | Stored afterwards |
|---|---|---|
| From two groups to three | 18.5 MiB | 18.5 MiB |
| From three to two | 27.8 MiB | 27.8 MiB |

Those had three contexts. My first version divided the whole store, and called that erring on the safe side. But records are on every node, spares too, so they were counted twice: with 40% of a disk in records and 28% in entries, an equal spare could never have replaced a dead node. Nodes now report their records' size.

*A margin of an eighth for merges* lost. It would refuse to replace a dead node of a full group by an equal spare, and to add one group to ten full ones, and both leave the cluster better off. The preview shows how full each group ends up.

Room is checked by a node's last report, even if it is down, and includes what it has yet to copy. At first neither was so, and a drain passed beside a small node that was restarting.

`group add --wait` first judged the result by the capacities at its end. After an election with a group's smallest node down, it called a finished move cancelled. It now compares the result with the move's own targets.

## Which spare

*The one with most room* would spend the only large spare on a small group. So it is the smallest that does not lower the group's capacity, and failing that the largest that has room.

## A limit that is not the disk's

*Failing writes at the capacity* would have reused all that handles a full disk. But it puts a counter on every write, and a full disk can block the removals that would free it. So a node at its capacity goes on following the log, and the leader holds back additions. The store can pass the limit by what was under way.

## Cancel

It took back only replacements that were not yet published, which lasts a fraction of a second. It now also gives a replaced node its place back while the successor is incomplete, if that node still has everything. If it can do nothing, it fails.

## Days left

The node measures its own growth, so an election loses nothing. It counts from the lowest size in the last one to two days, and starts again when its slots change. A restart forgets the history: writing it down would be one more file that must survive a full disk.

## Twelve to three

`TestTwelveSmallNodesGiveWayToThreeLargeOnesUnderLoad` adds a group of 768 MiB to four of 64, drains the four with one command, and stops them, during ingestion. Each slot moves once. Of 2,686 checked lookups none was refused or wrong. Its index has only 20,000 hashes and a stream, so it says nothing of a move that takes hours.
