# Publishing past a group that lacks a majority

## The problem

A round needed a majority of every group. With two nodes of one group down, every removal and takedown waited, and the healthy groups went on serving that content. Among 300 groups that will be common. Since [the panel](panel.md), no answer's truth depends on that majority. It still made entries durable, and let any one group notice a catalog that was rolled back.

## Durability

| Option | Verdict |
|---|---|
| Need one node of each group, and change nothing else | It [loses data](counting-copies.md) once the log is trimmed past the two that are down. |
| Keep the log for every node, however long it is down | Not built. One dead node would fill the members' disks, though its group has two copies. |
| Put the acknowledged position in each publication | Not built. A group that returns to an idle cluster would need a publication of nothing. |
| **Log the list of degraded groups when it changes** | Chosen. [The architecture](../docs/architecture.md#degraded-groups) has the rules. |

The record comes before the first publication that relies on it, so Raft's order is all that safety needs. When to write it is only a guess about who is worth waiting for. A healthy cluster writes none.

**Acknowledgements resume all at once,** when every group is served. The first version kept a position for each group, so the acknowledged position could stop anywhere. Now it jumps past all that was published meanwhile. So a provider's history needs only its last acknowledged step, its last published one, and those after. Its limit of 1,024 steps no longer depends on how long a group is away.

**An addition is a step that has entries.** Admission sees that without reading the ledger's command. A worker may have put a removal in one step with later additions, so it cuts a step that was turned away before its first entries. Such a removal waits about 5 s more.

**A group's last node gives way after 10 s,** if it keeps a round waiting that could otherwise end. Its lookups then fail. The 2 s of other nodes would trade a group's lookups for a moment's delay whenever all its disks are busy.

## Rollbacks

A new leader with no leased node took the word of any one group's majority. A group that had been down would now agree with members that were rolled back to that time.

| Option | Verdict |
|---|---|
| Ask one group more than the log lists as degraded | Unsound. The record may be among what was lost. |
| Ask every group | After a power cut, one dead group would stop all lookups. |
| **Publish with most groups, and verify with half** | Chosen. Both follow from the shard map, and whoever can publish can verify. |

With one or two groups, most groups are all groups. There the first group of two, alone after a power cut, cannot tell whether the other died just now, or whether it was itself down while the other went on and every member was then rolled back. Something has to give: takedowns while a group is weak, lookups after a power cut that leaves a group down, or noticing that rollback before a node with the newer data reports. We gave up the last, which needs a majority of the members to lose data and every node that has it to be silent. That was a wrong answer which f9691e9 did not give, and [we later chose otherwise](bugs/rollback-goes-unnoticed.md).

The doubt about what an earlier leader may have published has no such exception. It now asks whether the nodes that can have prepared for more would have been enough to publish.

## What is worse than before

- If no node holds a lease and over half of the groups lack a majority, a new leader lets nobody answer. One group was enough.
- A group whose disks all take nothing for 10 s stops answering. It answered on, and stopped every change.
- Members need 8 GiB more disk. A restore from the archive holds the kept log in memory.

## On real processes

In one run of `bench weak-group`, with its full 5-minute phases on 2^20 hashes, removals and takedowns showed within 2.81 s with two nodes down, and 2.76 s with three. No answer was wrong. The machine was overloaded, and some lookups were refused late in the first of those phases.

A second run had 2^25 hashes, all cached, and 1,500 lookups a second. Changes showed within 2.55 s with two nodes down, and 2.30 s with three. No answer was wrong, and none was refused while one node was left.
