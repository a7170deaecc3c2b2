# After a power cut, only nodes, the archive or the operator vouch for the log

## The problem

Two nodes of a group are replaced while they are down. Later everything stops, the members come back with disks from before, and the two old nodes return. They agree with that log, and gave stale answers.

[The first fix](bug-replaced-nodes-vouch.md) had workers note the latest shard map, and let any worker that had no later one end the wait. That is a guess. The worker may have lost its folder, been down during the replacement, or been rolled back with the members, whose machines it shares in the manual's own example. If all workers had stopped in good order, nothing was awaited at all.

Every disk that the catalog can read is then as it is after a plain power cut in which the third node died. So no rule can answer in one case and refuse in the other.

## Options

| Option | Verdict |
|---|---|
| A worker counts only if it has a note that matches | Not built. It cures the lost folder, and neither of the other two. |
| The same, and a replacement waits until every worker has noted it | Not built. A dead worker would hold up repairs, and a rolled-back one would still vouch. |
| Judge by how long the nodes were off | Not built. `group replace` needs no time, and a power cut may be long. |
| Ask for the operator's word when a group goes on without most of its own nodes, and not after a power cut | Not built. It would put the cost on the rarer event. But the stale answers would stay, behind a promise that some disks never return, and the log that recorded it is the one that is lost. |
| **Wait for all three nodes of enough groups, the archive, or `catalog trust`** | Chosen. A replacement copies from a node of the group, which then has later data. |

A worker's note now only speaks against a log. A node that has no data, or another cluster's, counts as missing. The change removes the list of expected workers from the rule, and adds no message.

## What it costs

Real processes on 4 busy cores, with no archive. All were killed and started again, except the dead nodes. Cells are seconds until every running node was ready, in two or three runs.

| Nodes | Dead | ab2859b0 | Now |
|---|---|---|---|
| 3 | None | 0.9, 0.9, 0.9 | 0.9, 0.6, 0.9 |
| 3 | One | 3.1, 2.9 | Waits. 0.3 after that node starts, or 0.2 after `catalog trust` is typed |
| 6 | One | 3.0, 3.4 | Waits. 0.5, or 0.2 |
| 9 | One | 3.0, 3.6 | 3.0, 3.4 |
| 9 | One of each group | 3.0, 3.5 | Waits. 0.3, or 0.2 |

**So a small cluster without an archive no longer gets over a power cut and a dead node without an operator.** Nor does a large one that loses a zone in it. The wait has no end, even once a spare has taken the node's place.

Nothing waits while a node has a lease, a panel's quorum has kept running, or a majority of the members has. So elections and rolling restarts are as before (`TestWithANodeMissingNeitherElectionsNorARollingRestartWaitForIt`). Torn files cost nothing either, since a node keeps the rest of its data: the lab's `tear-everything` recovered in 3.5 s.

## What went wrong

Four of the simulation's tests of random faults began to stall. They deal power cuts and empty disks together, and expected recovery without an operator. That is the very case that cannot be told from a rollback. Their operator now gives `catalog trust` if status asks for it, but only if most members have really just restarted, and some node has really reported that it has no data. Any other wait still fails them.

## What no program can tell

If whole groups are rolled back with the members, and nothing that knows better is running, every disk agrees. That includes a group whose three nodes were all replaced from an archive, which then cannot be reached for 10 s.

## Tests

`TestReplacedNodesDoNotVouchWhateverAWorkerHasForgotten`, `TestAfterAPowerCutTwoNodesAnswerOnceTheThirdOrTheOperatorSpeaks`, and `rollback/replaced-nodes-vouch MODE=alone`.
