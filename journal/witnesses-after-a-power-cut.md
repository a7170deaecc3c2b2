# After a power cut, only nodes, the archive or the operator vouch for the log

## The problem

Two nodes of a group are replaced while they are down. Later everything stops, the members come back with disks from before, and the two old nodes return. They agree with that log, and gave stale answers.

[The first fix](bugs/replaced-nodes-vouch.md) had workers note the latest shard map, and let any worker that had no later one end the wait. That is a guess. The worker may have lost its folder, been down during the replacement, or been rolled back with the members, whose machines it shares in the manual's own example. If all workers had stopped in good order, nothing was awaited at all.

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

## What a tester found

A model that did not write the code found these on real processes. Each is fixed.

- **The wait stopped lookups, but not acknowledgements,** whatever status said. Putting back a member's newer disk then lost them (`rollback/unverified-log-acknowledges`). Rounds must go on, since a spare gets its place by one. So workers' steps now wait, and an operator's do not. Two tests of the simulation had relied on such acknowledgements, and now give `catalog trust` first.
- **A node that had left its group long before became the third witness,** if it got the missing node's place before it had dropped its old shards (`rollback/former-node-completes-stale-group`). With a quick disk it dropped them in time, so the first try held. No node outside the published map is a witness now.
- **No alert paged without readers, and `/ready` said "catching up"** (`rollback/wait-for-witnesses-pages-nobody`).

With a node of each group dead, these did not wait: members restarted in turn or two at once, a leader's crash just after another member's restart, the leader restarted with all nodes, members cut off from the nodes for longer than `--outlast`, and a rolling upgrade from ab2859b0. Most members being down for longer than `--outlast` does, although no node has restarted.

The workers' wait ended, and every announce that got a 204 was acknowledged, in a new cluster, a reindex, an archive's restore, an import, a rolling upgrade, and a power cut that cost a node (`rollback/announces-while-unverified`). An announce during the wait is refused after 5 s. A known publisher is polled anyway, but a new one must announce again.

The simulation's operator gave its word for one emptied node anywhere. It now needs one in enough groups.

## What no program can tell

If whole groups are rolled back with the members, and nothing that knows better is running, every disk agrees. That includes a group whose three nodes were all replaced from an archive, which then cannot be reached for 10 s.

An archive that is rolled back with the members vouches for them, and two replaced nodes then give stale answers. We saw that with a folder as the archive. One that was detached while it could not be reached should do the same. Only ignoring the archive would cure it, and then every power cut with a dead node would need an operator.

## Tests

`TestReplacedNodesDoNotVouchWhateverAWorkerHasForgotten`, `TestAfterAPowerCutTwoNodesAnswerOnceTheThirdOrTheOperatorSpeaks`, and `rollback/replaced-nodes-vouch MODE=alone`.

## A second attempt at the archive that is rolled back too

We took the archive's word out of `replacementsHeard`. That is one condition, and the known issue's simulation then gave no stale answer. The simulations with an archive or a power cut in their names all passed. But it withdraws the manual's promise that, with an archive, two nodes of a group resume after a power cut without an operator.

No rule keeps that promise and ends the wrong answer. Take two histories. In one, the power fails and the third node dies. In the other, two nodes are down and get replaced, and then members, workers and archive go back to before that, the two return, and the third and the successors are away. The replacement could write only to what ran at the time, which is all either rolled back or away. So every byte that can be read is the same in both, and so is the answer. Clocks do not help, since an operator can replace two nodes in less time than a power cut lasts.

So the choice is between a wrong answer that takes two replacements, a rollback of the archive and three absent nodes, and an outage after every power cut that kills one node. The code still takes the first.

A model that did not write the code checked this, and agreed where every disk that can be reached has gone back. It noted that going on after 10 s without an archive that cannot be reached is a choice: waiting for it, or for `catalog trust`, would close that case.
