# One log, against a log for each shard and against quorum writes

## The problem

A reader must never see advertisement N+1's effect without N's. Second hashes are uniform, so an advertisement of 1,000 hashes touches 95% of 333 groups, and one of 10,000 touches all. Chain order is therefore a property of the whole cluster, whatever is done inside a shard.

## The options

The figures here are arithmetic for 333 groups, not measurements. Only the first option was built.

| | One log | A Raft group for each shard | Quorum writes to replicas |
|---|---|---|---|
| Consensus rounds for one 16,384-hash chunk | 1 | 333, and one more for order | none, but 999 writes and one round for order |
| Leaders to elect after a zone is lost | at most 1 | about 111 | none |
| Removing 50 million entries | one record | one record in each of 333 logs | 999 writes that must all land |
| A worker dies half way through a step | the step is in the log or is not | some shards have it | some replicas of some shards have it |
| What dedup may trust | anything in a store | a shard's applied state | nothing: the twin that it finds may never commit |
| Ceiling on ingestion | one leader's network and disk | none in reach | none in reach |

Both alternatives still need a global position for chain order, so they add to the single log and do not replace it. They win only on the last row. A full burst is 80,000 entries of 28 bytes, 2.2 MB/s, which is a hundredth of a small machine's network.

## What keeps the ceiling high

- Nodes fetch from any member, not from the leader. Three copies of each entry leave the catalog, and this spreads them over three or five machines.
- Members never look at single entries when they feed. A step holds sorted runs of fixed stride, so a node's slice is two binary searches.
- The table stores only a step's outcome. Its entries stay in the Raft log, written once.

## A hole that we found on paper

A member rebuilt from a copy of the table would have had no log before the copy's position. It would have told every node that fetched from it that the log was trimmed, and those nodes would have wiped themselves. Had all three members been rebuilt in turn while a group was down, committed entries that no node had would have been gone. The first fix kept unpublished steps in the table too, which wrote every entry twice. The one that stayed sends the retained log along with the table, and a node believes "trimmed" only once it has heard it as many times as there are members.
