# Upgrading one process at a time

## The problem

The last two upgrades stopped the whole cluster, because a changed message meant a new version of the mesh. An upgrade from ab2859b0 had to refuse no lookup, and to be reversible for as long as possible. That release reports no version, and its binary messages refuse trailing bytes.

## The cluster version is the version of the rules

| Option | Verdict |
|---|---|
| A new record in the log | An old member halts on a record that it does not know, so it could only be written at the rise. That is when the rules record is written anyway. |
| **The rules record** | Chosen. Old members already halt on it with a clear message, and backups and archives already refuse a program that is too old. One number also means that a release which changes only a message must start new rules, which costs nothing. |

Nothing about an upgrade can be logged before the rise. So each leader finds out anew. It waits 2 s for reports, and then for every process in the log's lists: members, the shard map, spares, fronts and workers. A process counts only while it reports, since a silent one may be going back.

A front or spare that stops in good order leaves those lists. If it was the last old process, the version would rise just as its new program is first tried. So every member remembers for a minute who was listed. At first only the leader did, and an election let the version rise.

## How a process reports

| Option | Verdict |
|---|---|
| A field at the end of a report | ab2859b0 drops the report. |
| A new kind of message | It logs a warning for each, and the version could get out of step with the report. |
| A protocol name in the TLS handshake | It names a connection and not a process, does not pass through a follower, and is not simulated. |
| **A field in the protobuf part that a report and a notice already have** | Chosen. It is the part about panels, which is an odd home. A worker's heartbeat is JSON. |

## Workers before the rise

A new worker's steps are planned for rules 7, so it follows no chain until then. Old workers share chains by the roster, also under an old leader, and must take over its share.

| Option | Verdict |
|---|---|
| Stay off the roster, or claim that steps are lost | No worker would then try its URL, and in format ipni nodes would refuse go-libipni's reader. |
| Claim to yield each chain | A worker that takes over a walk makes the same claim. The tie could go to the new worker for good. |
| **Claim the worst of failures for each chain** | Chosen. It takes 9 bytes a publisher in each heartbeat. The old `status`, under an old leader, calls it a fault of the worker's network. |

The first two were ruled out by reading the old code, and not run.

Announces and operator commands go in the old encoding whenever they lose nothing by it, and rules 7 accept that. So a client needs no state, and a command that crosses the rise still works. A chain's step or an upkeep step was planned from the table, and is refused under the other rules.

## Trying it everywhere, and going back

A flag that holds the version was rejected: with only new workers nothing is ingested, so the trial would leave out ingestion. One more worker of the old release holds the version, also while it is stopped, and keeps ingesting. The new workers' chains are the one thing that cannot be tried before the rise.

## After the rise

The catalog drops an old node's or front's reports, and whatever else comes on their connection. That one is then as if cut off, which is already known to be safe. Dropping only the reports was not enough: the node asked for the visible position, fetched the log up to it, and answered from records of rules 7. The old program has no reply that says "upgrade": the nearest tells the operator to empty the folder. So status and the members' logs say it. A worker gets the reason as a refusal, which its `/ready` shows.

Nodes and fronts also mark their folders. ab2859b0 takes an unknown mark for another role's, prints its name and exits, so the name is the message. The mark is written within 100 ms of hearing of the rise, and nothing waits for it. A new format on disk must still have a version of its own.

**A wrong turn.** Workers marked their folders too, at first. That broke `tools/way-back-undoes-takedowns`: an operator who goes back by a restore was told to give the worker another folder, and would so lose the notes that keep takedowns from being undone. A worker's notes must therefore stay readable by the last release.

## Restores

An exact restore of an old backup or archive is under rules 6, and rises like any cluster. If a process was lost with the catalog, ingestion waits for `catalog raise-version`. Rising at once was rejected, since old nodes may be serving. `--reindex` and `--until` found a new cluster, which starts at 7.

## What else was tried

`operator/rolling-upgrade-mid-work` and `rolling-upgrade-events` were written to break this, on real processes.

- **Held:** a half-applied advertisement, a rebuild, a reset, missing entries, a pruned chain, a late permission, a reindex that was not yet open, an import and a shard move, each begun under rules 6 and ended under 7. ab2859b0 restored an archive, a backup and orders that new programs had written before the rise. Two members that went back as the version rose stopped with a clear message, and lost nothing. go-libipni's reader and readers behind either relay were served after each process's turn.
- **Broke:** the election and the old node above. Neither gave a wrong answer. `--same-index` also refused the orders of release 202b94c, which lack the cluster's ID.

## Measured

`bench upgrade --quick`: 3 members, 3 cold nodes, 2 fronts and 2 workers on 2 cores of a machine with a load of about 50. Each row is one run of about 30 s, and no answer was wrong.

| Readers | Lookups a second | Not answered | Worst window's p99, ms | Longest acknowledgement, s |
|---|---|---|---|---|
| Gateways | 6,891 | 0 | 9.7 | 1.6 |
| Gateways, no fronts | 6,891 | 0 | 7.6 | 1.2 |
| The mix, 500 apps | 6,891 | 0 | 16 | 1.3 |
| The mix, 10,000 apps | 1,532 | 0 | 19 | 1.2 |
| The same | 6,891 | 5,418 | none | 1.8 |
| The same, with no limit on the lab's handshakes, twice | 6,891 | 4,748 and 5,522 | none | 1.6 and 2.6 |
| The same, restarting ab2859b0 with itself | 6,891 | 4,279 | none | 1.4 |

**So the target is missed with 10,000 apps, and not because of the versions.** A front that stops closes 5,000 to 10,000 connections at once. Each app then needs a handshake for its next lookup, which makes 1,400 a second. We first blamed the lab's limit of 16 handshakes at a time, wrongly.

The main cause is that handshakes are [spare work](spare-work.md). The servers' cores are 90 to 100% busy in those seconds, so lookups wait, and handshakes get as little as a 32nd of the cores: about 200 a second on each front. These builds restarted themselves in turn, at a load of 60 to 170:

| Handshakes get at least | Not answered, of about 215,000 |
|---|---|
| A 32nd of the cores, as now | 6,073, 6,034 and 2,501 |
| An eighth | 7,311, 3,550 and 0 |
| A fair turn, as no spare work | 0, 1,381 and 0 |

We changed nothing, since the last row lets a flood of handshakes fail honest lookups, and `neighbours` needs a quiet machine to weigh that. A front that closed its connections over much longer than the apps' 7 s between lookups would need fewer handshakes a second.

The first run lost 10,665 lookups for another reason: the lab's apps do not watch an idle connection, so each failed once. In this benchmark they now send that lookup again, as a browser does.
