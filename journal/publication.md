# One position, and a store without versions

**Partly superseded:** doubt and a new leader's 4.4 s, by [prepare](prepare.md); one chain's share, by [slow-load](slow-load.md).

## The problem

The reading rule has a node answer at a published position while it holds newer, unpublished changes. The obvious way is a position on every entry and a version chain on every record. That costs 3 to 4 bytes on an entry with a budget of 32, a comparison for each entry on the hottest path, and a collector for old versions.

## Options

1. **Versions in the store.** Rejected on the arithmetic above.
2. **An overlay** of recent changes with positions, merged into each answer. Every lookup would search two structures and merge them, to serve a case that is rare.
3. **The store holds only what is published.** What is reported but not yet stored is used only to ask "does this touch my answer?". Built.

What makes the third enough: a lookup in doubt asks the leader and learns P. It need not answer *at* P. Any later position that the store has reached was published too while the lookup waited, so it can wait for the store and read that. No code ever reads an unpublished entry, and no store needs to know what a position is.

The test for doubt may err toward asking. It compares only the first 64 bits of keys, and puts everything in doubt while a new shard map is on its way.

## Published and acknowledged are the same thing

The first design had two positions: published once every leased node has it, and acknowledged once a majority of every group has it too. They differ only while some group has lost its majority. Then the split lets the other shards show newer data for as long as the cap on unacknowledged work allows, which is about 30 s of a burst, and no promise needs that. With one position, `Indexed: true` means visible everywhere at once, and the checker can demand exactly that.

The merge had one price that we did not see at first. A node starts to copy a shard when its place in the group is published. With two of three nodes replaced, that publication would wait for a majority that could only come from the copy. So in the one round that seats them, new nodes count although they are empty, provided that one complete node has the target. Later rounds wait until the copy is done.

## Leases belong to incarnations

The model that we started from has one report slot for each node and no network. With messages in flight it is not enough: a node reports 100, restarts from an older disk at 50, gets a lease, and then its old report arrives and lets the leader publish 100. A frozen process whose replacement has the same name does the same harm. So each run of a node, and each handing back of a lease, draws a random incarnation, and the leader waits for every incarnation that holds a lease.

For the same reason a new leader cannot shorten its wait by hearing from every node: it cannot know that it has heard from every incarnation. Each election therefore delays acknowledgements by 4.4 s. Lookups are not delayed. Writing leases to the log would remove the wait, but then a full disk would stop lookups. ([Later](prepare.md) we found a way to have both.)

## Rounds

If each node reported whatever it had, the published position would trail the slowest report, and every node would be ahead of it nearly always, with some answers in doubt at all times. So the leader names a target and nodes fetch exactly that far. A node is then in doubt only from its report until the publication. It also means one fetch, one sync and one store write for each round, however many steps the round has.

## Telling one log from another

Nodes first sent the Raft term of their position, as Raft's own members do. But terms are counters. If every member is rolled back, the next leader takes a term that the lost history also used, writes other steps at the same positions, and a node from that history matches. Each leader now draws a random number and puts it in every change.

## One chain's share of what is unpublished

Rounds publish in log order, so a small advertisement waits for all that was committed before it. One chain could commit 16 MiB ahead, 600,000 entries, which three nodes take over a second to probe once they yield to lookups. `fresh` then missed its 1 s. The share is now 4 MiB for each group, so large clusters keep the old one.

| Full size, quiet machine, not in turn | `fresh`, p99 | Loading, million hashes a second |
|---|---|---|
| 16 MiB (afb2bed) | 1.70, 1.53, 1.008 s | 1.38, 1.39 |
| 4 MiB a group (73fcdb4) | 0.53, 0.58, 0.60 s | 1.19, 1.16 |

The second row also had [workers at nice 10](replay.md#holding-the-rate), so the two changes share the credit and the cost. Without that, one run on another machine gave 0.87 s.
