# Two rollbacks that went unnoticed

**Partly superseded:** how many nodes verify a log, and the first thing that no program can tell, by [witnesses-after-a-power-cut](../witnesses-after-a-power-cut.md).

[The panel](../panel.md) and [degraded groups](../degraded-groups.md) each let a catalog do something that only its own log remembered. If every member was then rolled back, nodes gave stale answers. `internal/sim/forgotten_test.go` showed each of these on every seed:

1. With one or two groups, changes became visible while two nodes of a group were down. Those two later agreed with members that were rolled back to that time.
2. A panel was opened after the snapshot. Its quorum was cut off, and the nodes that the catalog could reach had restarted. Nothing waited for it.
3. A backup was older than a raise of `--outlast`, so its restore waited too little.

## The rule

**Whatever a catalog does that outlives it is first on disks of which any later leader must hear one.** That was already so for changes, with three groups or more.

**Changes.** A log is verified once the nodes that have not agreed with it are too few to have finished a round. Some set of nodes must then be able to finish a round or to verify, but not both:

| Cluster | Option | Cost | Verdict |
|---|---|---|---|
| One group | One node finishes a round, and all three verify | A node that dies in a power cut stops every lookup, until an operator comes. f9691e9 recovers from that. | Not built |
| | Two finish a round, and two verify | With two nodes down, changes wait for a second one, which may be empty. That is as in f9691e9, and there is no healthy group to hold up. | Chosen |
| Two groups | Both finish a round | Takedowns wait for a weak group again. | Not built |
| | Either finishes a round, and both verify | After a power cut that leaves a group without a majority, the other answers only after `hushdex catalog trust`. | Chosen |
| Both | Workers break the tie | They often share machines, and so snapshots, with the members. | Not built |

Three things spare a cluster of two groups that command, since each shows that nothing was lost: a node that still has a lease, a quorum of a panel that is still seated, and a majority of the members that has been running since a leader trusted the log. So it is needed only if most members and the panel went down together.

**Panels.** A panel opens only once nodes that could finish a round have its ID and its period on disk. That is the name of an empty file, so a full disk takes it and a power cut cannot tear it. A leader that hears of an ID which it lacks logs it, and waits out that period. It also treats a panel that an earlier leader had only named as one that may have opened.

| Option | Verdict |
|---|---|
| Wait a period after every restart of all members | Not built. An outage of the catalog would stop changes for 16 minutes more, and the log may have lost the period too. |
| Wait only if two nodes are unreachable and the others have restarted | Not built. It needs no disk, but misses a cloned node and a raised period. |
| Store it on the nodes | Chosen. Replacing a panel takes up to half a second longer, and costs each node a sync. |

A reindex empties the nodes, so workers keep the latest panel beside [their notes of commands](restore-undoes-orders.md), if its period is over the default. Every step comes from a worker, and `catalog open` waits for all of them.

## What no program can tell

- **The witnesses were replaced.** Two nodes are replaced while they are down, and the members are rolled back to before that. If only those two then report, and [no worker has kept its note of the replacement](replaced-nodes-vouch.md), every disk that the catalog can read is as it would be had the third died in a power cut. In that case they must answer. With more groups it takes two such nodes in half of the groups. f9691e9 has this with two in any one group. `TestKnownIssueNodesThatWereReplacedWhileDownVouchForACatalogRolledBackToThen` shows it.
- **Every witness of a longer period is lost:** the members' folders, the workers' and `admin/orders`, while the new members lack the flag and old nodes run on out of reach. The restore then reads just what it would had the period never been raised. It is [one of the mistaken restores](../restores-that-cannot-be-told.md).

## Also found

- Status showed a constant wait for a dismissed panel, where it should count down.
- A restore from the archive lacks the last record of visibility. Until the next round, a worker could report an acknowledged advertisement as in progress. Workers' queries now wait for that round.

## The first fix broke the way back

Workers first kept the latest panel at the end of the file that notes the last operator command. f9691e9 took that file for damaged, so going back to it undid takedowns without a warning. `tools/way-back-undoes-takedowns` showed it. The panel now has a file of its own.

That file at first had no checksum. With `--outlast 15m`, one flipped bit in one worker's copy named a panel that the log lacked, and a healthy cluster then held up all changes for 16 minutes. A worker now ignores a damaged copy, as it does a lost one (`TestADamagedPanelIsNotShownToTheCatalog`).
