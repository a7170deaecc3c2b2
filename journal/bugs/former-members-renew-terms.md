# Former members renewed a term

## The problem

A majority of the members that has no leader renews a node's [term](../terms.md). The node counted that majority on the list that it had last heard from a leader. While it was cut off, an operator could replace one member or add two. A majority of the old list was then a minority of the new one, the rest went on after 40 s, and the node answered from the past without end. `test/finds/record/old-members-renew-terms` shows both ways.

## The rule

A member's "I have no leader" names the list of members, and counts only if that is the node's own list. A member whose log holds a change of members that it does not know to be committed says nothing.

A list is left behind only by an entry that a majority of that list holds. So every majority of it has a member that names another list, or none.

The leader also takes every term for renewed when the members change. It learns of renewals from the members' reports, and after a change it no longer waits for those of the old majority.

| Option | Verdict |
|---|---|
| The node counts on the newest list that any member names | Not built. The members that it reaches may be just those that hold the change without knowing that it is committed. |
| A member stays silent for 40 s after a change | Not built. It needs no new field, but a restart forgets the time, and counting from every restart would end lookups when one member is lost and another restarts. |
| Drop renewal by members | Not built. Lookups would stop after 35 s whenever the members are cut apart. |
| Name the list | Built. It changes a message, so the mesh has a new version. |

## What it costs

If the catalog loses its leader for good while a change is under way, or before a node has heard of it, that node's lookups stop after 35 s. They can also stop if the members restart soon after a change and stay cut apart, probably since their disks do not yet show that it was committed. A quiet simulated cluster did that on one seed of three, with the restart 3 s after the change, where f9691e9 went on.

## A member that forgets the change

A member that holds the change can be restarted from a disk that is older than it, and cut off from all who know better. If that happened within 35 s of the change, it and the members that never heard of the change renewed terms again.

Nothing on the cut-off side can tell. Its disks, memories and messages are the same as if one member had been lost and another restarted, with no change at all, and there lookups are promised to go on. So the leader must act before the change.

| Option | Verdict |
|---|---|
| A restarted member renews no term until it has surveyed the others | Not built. With one of three members lost, a plain restart of another would stop all lookups after 35 s. That breaks a promise in a common case, to mend a rare one. |
| The leader tells the nodes, and always waits 40 s | Not built. It needs no reply, but slows every change. |
| The change waits only until one process of each group has heard | Not built. Two cut-off processes that are renewed for ever could still give the third a peer lease, after the catalog has forgotten them. |
| The change waits until every process with a term has heard of it, or is past its term | Built. Notices name the coming change, and reports echo it. It holds up `catalog replace` for up to 40 s after a node has died. |

## Checks

`TestWithoutTheCatalogFormerMembersRenewNoTerm` gave wrong answers at 46 s in both ways, on every seed, before the first change. `TestAMemberRolledBackPastAChangeOfMembersRenewsNoTerm` did so before the second.
