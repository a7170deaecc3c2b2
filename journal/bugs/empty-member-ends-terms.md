# Lookups stop 35 s after the leader is lost if a majority of the members runs only with an empty one

Found by a model that did not write the code. It is a cost of [terms](../terms.md), and is open.

- **Showed:** `rollback/empty-member-ends-terms`. One of three members died, and another started with an empty folder. From 35 s on, every lookup was refused. None was wrong.
- **Cause:** Only a member that holds this cluster's log says that it has no leader, and a term needs a majority that says so.
- **Why it stays:** A restore begins by emptying the members, and may go on at other addresses. To a node, one old member and an emptied one look the same then as in this script. Were the empty one's word to count, the old nodes would answer from the past without end. The manual says that members count only with their data.
- **What we tried:** We let an empty member count beside one with the log, since every restore waits 40 s. The script then held. But a model that did not write the code saw that one missed member and one emptied one, restarted by its supervisor, renew terms throughout that wait. A wrong answer is worse than this error, so we undid it.
- **A second look** by another model found no way either. The script and `TestWithoutTheCatalogAnEmptyMemberRenewsNoTerm` leave every process that a node can reach in the same state, and want opposite results. A longer wait only moves the moment. A worker is no witness, since it may be cut off with the nodes. An archive would show a restore from it, but not a reindex from a backup, and the script has none. Letting the two members elect a leader could lose an entry that only the dead and the emptied one had. Starting the third member, even empty, ends the outage.
- **A third look,** by a model that set out to refute this, found that only a restore makes the empty member's word unsafe. Within one catalog it is safe, since an emptied member is no witness that a period has ended. So a fix would have to tell the old members of the restore. But a restore cannot mark a folder that was emptied by hand, nor reach a member across the partition that caused it, and it cannot wait for them, since they are usually gone. That leaves forbidding a missed member, which makes an operator's slip a wrong answer. The argument stands. A longer `--outlast` gives the time to start the third member.
- **Tests:** the script, which is expected to show it, and `TestWithoutTheCatalogAnEmptyMemberRenewsNoTerm`.
