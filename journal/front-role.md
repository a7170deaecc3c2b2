# How fronts belong to the cluster

**Partly superseded:** the log now remembers fronts, as [truthful-status](truthful-status.md) tells.

A front needs every record, the shard map, and a way for others to learn of it. It must start, stop and die without holding up an acknowledgement. None of these options was timed: they differ in what can go wrong.

| Option | Why not |
|---|---|
| A role with its own credential | The authority's key is not kept, so a running cluster could not get one without replacing them all. It would also allow exactly what a node's does. |
| Fronts in the shard map | Each start and stop would be a log record and a round, on every node. A front could then not leave while acknowledgements are stalled, which is when operators restart things. |
| A spare with a flag in its report | The leader's sessions feed spares, first groups, leases, vouching and the wait for a round. Each would need to remember the flag, and so would every rule written later. |
| **A report of its own kind, kept in a list of its own** | Chosen. Those rules cannot see a front. Three places ask for both lists: notices, trimming the log, and clashes of names. |

The replica is a spare's, so copying, following and repair are not written twice.

## What nearly went wrong

- **A folder that changes role.** The first plan was to skip a front's duties by a flag. Reading `decodeNote` showed the hole: start that folder as a node whose name is in the map, and its note says "no group, nothing owned", so it reports that it holds all that it owns, and counts toward a majority with no entries. A front's files now carry the name `front NAME`, which no node can have. That one change also keeps any map from giving it a duty, and the old check for foreign folders refuses both swaps.
- **The list in every notice.** A thousand nodes get about six notices a second each. A report now carries a digest of the list that the node has, and the list goes out only on a mismatch or a change. A counter would not do, since leaders do not share one.
- **A new leader knows no fronts.** It sends no list for 2 s, the time after which it would drop a silent front anyway, and none before its lead is confirmed. So a stopping front waits up to 3 s to see itself gone.
- **Readiness without the catalog.** If a front is ready only while it hears the leader, losing the catalog makes a balancer drop every front, whatever the nodes can do. If it stays ready regardless, a front that is cut off keeps its share of the readers. A front that hears no leader therefore asks a random node, three times a second, whether that is ready.
- **Caught up.** "Has stored the published position" may never be true at any one instant under steady ingestion, and "has stored what was published at its start" is minutes stale after a long copy. The goal is the published position, taken again every 4 s until it is met.

## Certificates

The files are read every 2 s and compared by content. A watch by inotify would be a new dependency, and would have to follow the symbolic links that certbot and Kubernetes turn. Renewal writes the certificate and the key one after the other, so a mismatch is an ordinary state: it is logged once and tried again.
