# Rules from the manual

The rules of rounds and leases that still hold are back in [the manual](../docs/architecture.md), as [a newcomer's walk](a-newcomers-walk.md) tells. [The panel](panel.md) has replaced peer leases and pairs. Nothing here is kept up to date.

The manual had 26,800 words, and its target was 24,000. Most of the cut was said twice, by another page or by `--help`. The rules and bounds below were said once, but only someone who changes the catalog needs them, and the code's comments have most of them beside their constants. They stand here as they were published at commit ef702f8, and the last section as at 3c94e50.

## Rounds

| Bound | Value | Past it |
|---|---|---|
| Time between rounds | 125 ms, or 32 ms times the square root of the nodes if that is more: 1 s at 1,000 | Rounds run back to back while steps wait for room |
| Steps in one round | About 1 MiB for each group, unless 16 MiB are unpublished, steps wait for room and no node is paced by its merges | The rest follows at once, in further rounds |
| New entries in one round or step, for 2 minutes after a second with 100 lookups | An 8,192nd of the index, which puts 0.4% of buckets in doubt, and at least 8,192 | The same. Steps that have waited 1 s, and a bulk load, go by the row above. |
| Steps in the log and not yet published | 4 MiB for each group, from 64 to 192 MiB. One chain gets 4 MiB for each group, up to three times what is still free. Steps under 4 KiB get 16 MiB more. | Steps wait their turn, chain by chain, and after 5 s the worker is told to try again |
| Log kept for a node that is behind | `--log-retention`, 1 GiB. A sixteenth of it is always kept. | The node copies from other nodes |

## Leases

| Rule | Why |
|---|---|
| A lease lasts 2.5 s on the node's monotonic clock (on Linux, one that counts a suspension), from when it asked. The leader waits 2.75 s from when the request arrived. | Clocks may be set to any time, and may differ in rate by a tenth. |
| A lease is granted only at or past the newest publication proposed, and only after a majority has confirmed the leader. | A node that is behind, or a leader that is deposed, would show the past. |
| A lease belongs to an incarnation, which ends when the node restarts or hands the lease back. | Neither a report from before a restart nor a frozen earlier process can stand in for the node. |
| The log names an incarnation before its first lease, and until its last has run out. A new leader publishes once each of those has reported, or after 2.75 s. | It must wait for every lease that the old one granted, and for no longer. |
| A member publishes nothing in its first 2.75 s. | If every member was rolled back, the log may not name every holder. |
| A round is prepared only once the one before is published. | If the log cannot commit, only one round is in doubt. |
| Nodes that are slow or overdue are asked to prepare first. A prepare that some node leaves unanswered for 0.1 s is withdrawn. | Doubt lasts about two round trips and a write to the store, however long a dead or slow node holds up the round. |
| Once a round waits for a silent node, grants have a *grace* of 0.75 s. Past its grace a node doubts all that it has on disk, so its silence stands for a prepare, though toward no majority. | In a large cluster some dead node may always have a lease. |
| Such a round calls the roll before it prepares. After three calls that each miss a node, it prepares and waits out their grace. | A node that has just died would keep the rest in doubt. |
| A node that keeps a round waiting for 2 s is asked to hand its lease back, unless its group needs it for a majority, or its merges are pacing [a flood of repeats](../docs/storage.md#reading). | One slow disk should not stop ingestion. |
| Renewals and read index requests need no write to any disk. Until its first lease is in the log, a node asks the leader for every lookup. | Lookups go on while disks are full or slow. |
| A node sends the cluster's ID and the random ID of the leader that wrote its newest change. If the catalog's log differs, the node gets no lease and keeps its data. | The catalog may be the one that is wrong. |
| A new leader grants nothing until a node that still has a lease, or a majority of some group, has agreed with its log. | If every member was rolled back, a node that is just as far behind must not answer. |
| A node's files carry its name, and it refuses to start on another's. | They hold another group's shards. |

## Peer leases and pairs

| Rule | Why |
|---|---|
| Outside a pair, both peers must grant, although one would make a majority. | That one may have been replaced by another process of its name while it was only cut off. |
| A peer lease lasts 1 s from when the node asked. For 1.1 s after a grant, and after it starts, a process counts toward no majority. | The process before it may have granted one. |
| A node that still hears the leader grants nothing. | One node that is cut off must not stop publication. |
| A pair ends once one of its processes has left it, which the leader asks for when the third node is back. It also ends if one is restarted with its address and its data, if both names have new processes, or one has and the other was replaced. | The third node could otherwise make a majority with a second process or with spares, behind the pair's back. |
| A process takes part only once a leader that is confirmed, vouched for and open has told it how far its name has prepared. A restart, a discarded store or a contradiction ends its part. | An earlier process may have promised more than the disk shows. |
| All three must agree on the group's members, and the group must own slots. | Only such groups are waited for. |
| A node that lacks what a peer has prepared refuses. | The peers can answer, and it cannot know what it is missing. |
| A map that takes a group's last slots is published only once a majority of that group has prepared for it. | If the group were cut off just before, it would answer from the past for ever. |
| Silent nodes are not replaced automatically if the only other one, or one of a pair, has just changed its address. | Its first process may still be running with them. |
| [A restore](../docs/catalog.md#backup-and-restore) starts by stopping every node and front. | Groups of the old cluster would go on answering. |

Exactly when a group shows the past:

- Three running processes that were once a group answer for as long as they hear each other and no catalog. They show the past if the cluster has gone on without all three: after a restore that left them running, or after second processes have taken two of their names, or one name while the other two nodes were replaced. The same holds for the two that were left of a group, once both names have second processes, or one has and the other node was replaced, or one has a second process with its address and a copy of its folder.

## The simulated read path

| Scenario | Must hold |
|---|---|
| A node, disk, front or zone is lost or slow; a hot key; a flood; a silent group | No other lookup fails, and every second's p99 is under 40 ms |
| All readers pause for a second | None fails, and the p99 is back within 3 s |
| Gateways offer three times the held rate, or apps two or three times | Timely answers reach 0.9, 0.6 and 0.35 of it |
| Every disk does half or a quarter of what is needed | Timely answers reach 80% of what the disks allow |
| Random faults that overlap | All is well 4 s later |

With 999 simulated nodes and no fault, the median acknowledgement took 0.46 s and the worst 1.4 s. With a node or the leader killed every 2 to 4 s, those were at most 2.8 s and 5.1 s, and at most 0.41% of lookups asked the leader.

## What a prefix costs

| Candidates | Bytes a lookup, with a copy of the records | From an app |
|---|---|---|
| Exact | 0.2 kB | |
| 1 | 0.2 kB | 1.1 kB |
| 16 | 0.9 kB | 7.3 kB |
| 256 | 13 kB | 90 kB |

Both directions with TLS, by `hushdex-lab bench lookup --quick --idle --candidates N --app-share 0|1` at commit 8a4ae43, which had the earlier read path. A lookup among 256 took a node six to eight times the CPU of one among 16. A blind guess in the privacy lab scored the same as the operator through a relay, at every length of session.

## Small limits

- A repair has four pages under way. The gap between pages doubles while over 1% of lookups take more than 5 ms in the node.
- Each slot's denials share one generation, which an `allow` replaces. A denial counts as a hash when prefixes are sized.
- A relay makes 4 TLS handshakes at a time with one find URL, passes over one whose `/ready` fails or takes 0.5 s, and counts a response of over 20 KiB as large.
- A request for metrics by HTTP/1.0 is treated as a proxy's.
- The gateway encodes an answer of over 128 KiB as its reader takes it, from a copy that concurrent readers share.
- After each fault the lab checks every advertisement of the scenario, and 300 older ones, at every node. In a cold benchmark, `--cache-mib` gets 98% of a node's room. On many machines, what one reader has seen binds the others' answers about 100 ms later.

## The second cut

The manual had grown back to 26,900 words. Half of this cut was the changelog, which told each change again beside the page that describes it. It keeps every upgrade step. An earlier draft also dropped the format of a worker's key files and several limits of ingestion; those stayed in the manual.

### Ingestion

- A publisher's worker is chosen by rendezvous hashing. It gets a chain back from its stand-in once it can fetch and there is no backlog. A link of entries that a context already has is not fetched, and a provider is listed before any entry of it shows.
- The test against a replayed head also guards a live chain whose removed rows have been dropped. A reading that 92966d8 left unfinished waits for `reset --forget` only if it has a fork or two publishers.
- A provider's share of a bucket is judged from a secret sample of one entry in 4,096. A bucket costs about 7 ms for each provider at its limit in it, and is then cached.
- Past 4 classes, addresses count only by kind, such as `ip4/tcp`. Past 8, only known transports and well-formed private protocols count.
- Repeats are not filtered in a context's part of a step that has under 256 entries, or under a 128th of the context's file. For 120 billion entries the files take up to 1.4 TB over all workers.
- While lookups do not suffer, a worker's limit grows by a quarter each second. While there are any, it is also at most twice the recent rate, or 240,000 hashes a second. The first step after an announce does not wait.

### The catalog and nodes

- A member's scrub reads 256 KiB/s of its log and of its table. A leader that is stopped, full or cut off from the nodes hands over. `catalog add`, `remove` and `replace` can be repeated, and refuse a new member that does not answer.
- Lookups in doubt that wait together share one read index request.
- A repair's pages have 512 KiB. A failed checksum drops the slots affected, and damaged records start the copy again. The group that takes a shard over is its *move target*.
- Tests outside the simulation that could meet a timeout run under `testing/synctest`.

### The lab and the simulation

- Half of the workload's providers use DAG-JSON and half DAG-CBOR, with 16,384 hashes a chunk. Context IDs have 36 bytes, and metadata 15.
- In `neighbours`, at each server, 333 connections stall in a request, 333 never read, 6 ask for the widest buckets and 6 for the deepest, 16 pipeline `GET`s, 100 open HTTP/2 streams with no window, and 200 shake hands over and over. Eight providers put the largest records into the average bucket, and four put 36,000 entries each into one.
- In `faults`, each node has a reader of its own. A proxy makes the network's cuts, and what it holds back arrives when they heal. A rolling restart, and the loss of any one process but the leader, must refuse no lookup.
- To compare builds with `site`, run `down`, and then `up` with another `--binary` and `--cluster`. To grow, run `up` with more `--nodes`, and then `site admin $HOSTS -- ./hushdex group add --count N --wait`. `up --huge N` and `up --replay N` prepare the scripts of `hushdex-lab play`, which can stop a replay half way with `--until 0.5`.
- A simulated answer must equal the index, byte for byte, at a position published during the lookup. The altered builds are in `plant_test.go` and `readpath_plant_test.go`. `go test ./internal/sim -run WhatFaultsCost -nodes 999 -v -parallel 1` takes 4 minutes and 3 GB.

### Changes since 1f2b03a that the changelog no longer lists

- `/metrics` serves one scrape at a time. `hushdex up` gives each process a share of the cores. On one core, lookups go on while a node syncs or merges.
- A publisher that hangs in an answer shows as `waiting` after 20 s.
- In a large cluster, nodes that die every few seconds do not make lookups ask the catalog.
- In Chromium a relayed lookup takes one round trip instead of two.
- A bucket with very many entries is read once until it changes.
