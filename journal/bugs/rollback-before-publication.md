# A rollback to just before a publication showed the past

- **Showed:** `rollback/rollback-before-publication`. Every member went back to a snapshot that had a round's steps and not its publication. Every node had crashed and forgotten the publication, and one group stayed down, so the round could not be published again. The other group answered without acknowledged content, and with removed content, for as long as that lasted.
- **Cause:** A new leader took the published position from its log. Nodes could contradict that only by holding steps that the log lacked, or by remembering the publication.
- **The same mistake:** Nodes that stayed up, and had prepared but not yet heard of the publication, had their doubt ended by the rolled-back leader.

## Options

| Option | Why not |
|---|---|
| Answer nothing until all that the log holds is published | After any power cut, one dead group would stop every lookup. |
| Nodes sync each prepare | A second sync in every round, while lookups are in doubt. |
| Doubt all that nodes have on disk, after every election | An election while a group is down would refuse the waiting round's lookups in all other groups, although no node had prepared for it. |
| Doubt that only after a restart, and log it for later leaders | Members with full disks could grant no lease. |
| **Nodes say how far they have prepared** | Chosen. It writes nothing, and nodes carry the doubt from leader to leader. |

## The rule

A leader never takes back what a predecessor may have had the nodes prepare. Each report says how far the node has prepared. A restarted node gives all that it has on disk. What a majority of any group has prepared bounds the published position, and so does the disk of one node with a lease. The leader takes the lowest such bound. Until it has published that far, it has nodes doubt what lies before the bound, leases none that lacks it, and holds back read indexes. All other lookups are answered.

## Cost

After a power cut that leaves a group down, the lookups that the waiting round changes are refused until the group is back. Nothing can tell that case from the bug. If a leader dies during a prepare, those lookups wait for its successor's first publication, and not just for the election. So do they after an election while no group has a majority up, and then until one has.

## A first version left a gap

It took a leased node's prepare as a bound too, unless the leader had just started, so as to avoid that last cost. But a node whose grace is over can be published past without having prepared. A member that missed the publication could be elected within one lease of the others' rollback, and hear first from such a node. That needs a lot to go wrong, but closing it removed a special case. `TestWhatMayBePublishedIsBoundedByAMajorityOrALease` has it.

## And it refused too much

With a prepare in flight at an ordinary election, its lookups stayed in doubt until the next publication. That can wait 2.75 s for a dead node, and a lookup waits 1.5 s. Simulated runs in which the leader and a node die during a prepare had refused lookups in 11 of 12, against none before. So each member now tells the leader since which position it has been running. If all but one have run since before the unpublished steps, at most one was rolled back, which the log outlasts, and nothing is in doubt. The costs above apply only when two or more members have just restarted or are down.

A rolling restart is such a case, and still had refusals in 1 run of 12. So a leader that is told to stop first withdraws its prepare, and hands over once the nodes report no doubt, or after 1 s (`TestAHandOverInTheMiddleOfARoundRefusesNoLookup`).

Counting the members that kept running first went by the present list. An operator who removed the two that had been rolled back left only one that had kept running, and the past showed. The count now applies only if the list is no newer than the published position (`TestRemovingTheMembersThatWereRolledBackEndsNoDoubt`).

## Tests

`TestRollbackOfAPublicationThatEveryNodeHasForgottenShowsNoPast` gave wrong answers on 3 of 3 seeds before. `TestRestartOfEveryMemberWhileARoundWaitsPutsNothingInDoubt` rules out the third option.

The first fix also held back the question whether a worker is up, which travels as a read index request. So while any doubt lasted, go-libipni's reader was refused all content that exists. That question is now marked, and answered at once (`TestDoubtAboutAPublicationDoesNotHideThatAWorkerIsUp`).
