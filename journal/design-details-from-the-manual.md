# Design details from the manual

The design pages, the protocol and the lab's page had 26,000 words, and their rules were hard to find among constants and corner cases. They now give the idea, the rules and the limits. The map of packages, the store's bytes and the details of each benchmark went beside their code.

The passages below were shortened. They stand as published at commit 299ca18c, and are not kept up to date. The code's comments have the constants, with their reasons.

The protocol's rules for relays are a quarter of that page. They stayed, because a client that leaves one out still works, and silently tells the index who its reader is.

## Rounds, leases and rollbacks

These limits pace the rounds:

| Limit | Value | Why |
|---|---|---|
| Time between rounds | 125 ms, or 32 ms times the square root of the number of nodes if that is longer: 1 s at 1,000 nodes | A round costs every node a disk sync and several messages. |
| Time from one round's end to the next prepare | As long as the last doubt took, up to 125 ms. A backlog is exempt. | Slow commits would otherwise keep answers in doubt without a break. |
| New entries in a round, while the cluster is serving lookups | 1/8,192 of the index, and at least 8,192. Bulk loads, and steps that have waited 1 s, are exempt. | It puts only about 0.4% of the buckets in doubt. |
| Steps that are in the log and not yet visible | About 4 s of what the nodes have been applying: at least 8 MiB for each group, and at most 64 to 192 MiB in all, depending on the number of groups | It bounds the memory of members and nodes. Workers wait at the limit. |

**Leases.**

- A lease lasts 2.5 s on the node's monotonic clock, counted from its request. The leader assumes that it lasts 2.75 s, so clock rates may differ by 10%.
- A leader grants a lease only after a majority of the members has confirmed that it still leads, and only to a node that has the log up to the newest visible position. A deposed leader or a lagging node would otherwise cause stale answers.
- The log lists the processes that may hold a lease. A new leader waits until each has reported to it, or for 2.75 s. A member also makes nothing visible in its first 2.75 s, in case that list was rolled back.
- A node that misses the leader's reply asks every member. Followers pass that on, so a broken link to the leader costs it no lease.
- Renewing a lease writes to no disk, so lookups continue while disks are full or slow.
- A node that delays a round for 2 s gives up its lease, so that one slow disk does not stop ingestion. If its group needs it for a majority, the limit is 10 s, and it gives up the lease only if the round can then finish.
- Rounds do not wait for a node without a lease, so a slow or distant one would never catch up with them. Once such a node is within those limits, the leader delays one round to let it in, at most every 10 s.
- Slow nodes are asked to prepare first. If a node has not replied after about 0.1 s, the leader withdraws the prepare and tries again, so that a dead node does not keep the others in doubt.

**Across regions.**

An answer is in doubt while the nodes prepare, and then while the leader's record commits. Three things shorten that, and the round, when the members are far apart:

- **The most central member leads.** Members measure their round trips. The leader hands over to one that would save at least 20 ms a round, has run for 30 s, and has not led for 10 minutes.
- **The commit overlaps the prepare,** if a majority of the members is at least 20 ms away. The leader logs its *intent* as it asks the nodes to prepare. Once that has committed and they have prepared, it makes the round visible at once, and logs that afterwards. A new leader that finds such an intent keeps the round in doubt until it has finished that round itself. Rounds that change the shard map use no intent.
- **Nodes fetch the log from a near member.** A node tries the next member after eight fetches in a row that took over 40 ms.

**Detecting a rolled-back catalog.**

If the members' disks are all rolled back, for example to an old snapshot, the log lacks changes that readers have already seen. The nodes' data reveals this.

- Each node reports its mark. The catalog remembers every past epoch, so it can tell whether the node's data matches its log.
- A node whose data does not match gets no lease. It keeps the data, since the catalog may be the one at fault.
- If that node belongs to this cluster and is in the shard map, no other node gets a lease either. The nodes that do match may have lost the same changes.
- If no node holds a lease, a new leader waits up to 2.75 s for nodes to report data that its log lacks. It also needs matching reports from a majority of the nodes in at least half of the groups.
- Until then it takes no step from a worker, so it acknowledges nothing that a newer disk would lack.
- A node that starts empty or gets its place meanwhile is no such witness, unless an archive from before shows that the log is complete, or the operator confirms it. The leader also waits for its first look at the archive, for up to 10 s.
- An archive that has more than the log, or a worker's note of a confirmed command that the log lacks, stops all leases as such a node does.
- So does a later shard map, which the nodes that it added report, and every worker notes.
- Such a map may have replaced the very nodes that match, and whoever knows of it may be down or rolled back too. But a replacement copies from a node of the group, which then has later data. So unless the archive agrees with the log, the leader needs all three nodes of those groups.
- With two groups it needs both, since either can finish a round alone.
- Any nodes that could finish a round are enough if a quorum of the panel has kept running, if a majority of the members has, or if the operator confirms that nothing was rolled back.
- A rollback may keep a round's steps, but lose the record that made them visible. So whatever the nodes may have prepared for an earlier leader stays in doubt until the new leader has made it visible. A restarted node counts as having prepared all that it has on disk.
- An ordinary election causes no such doubt, provided that the list of members is unchanged and all but one have kept running. A leader that is told to stop withdraws its prepare first.

**The outlast period.**

Nodes cannot tell whether the catalog is down, or is running on the other side of a network partition. If they answered for ever, the catalog could never go on without them. So a panel node grants leases only for a limited time, the *outlast period*, which `catalog --outlast` sets.

The leader keeps renewing that period for an open panel. Without a leader, a majority of the members listed in the panel's record can renew it. Each of them must have this cluster's log, know of no leader that has committed, and not know that the panel is closed.

Rounds stop waiting for a closed panel in either of two cases:

- **Too few of its nodes remain to form a quorum,** and their grants have expired. A process has left the panel if it says so, if the operator confirms that it has ended, or if a later process holds its folder or mesh port in the same boot of the same machine. A new process at the same address is no proof, because the machine may have been cloned.
- **The outlast period has surely expired.** That is so once half of the panel's listed members have known that it is closed for the period plus 10%, without restarting. No majority can have renewed it in that time. An election does not restart this wait. To keep the rule sound, the list of members changes only after enough nodes of every panel have reported.

`internal/sim/models` model-checks these rules.

A log that was rolled back or restored may lack a panel that is still in use. So each node stores the latest panel's ID and period, as the name of an empty file `panel-*`. Workers store them too, if the period is above the default. If one of them reports a panel that the log lacks, the leader waits for that panel to expire.

## Routing

A front describes its copy as it was 2.5 s ago. Any record that the node refers to has then been the same in every version since. So if a gateway's copy is newer than that, the front passes it the node's bytes without decoding them. While gateways ask through a relay, it describes its copy of 10 s ago, since their answers may only refer to records that old.

The router opens a stream to a server when it first needs one. A client sends its first 16 requests as POSTs, so that a short-lived one does not pay for streams. It also uses POSTs wherever a stream cannot get through.

While a new group copies its first shards, every router that uses streams connects to that group's nodes in advance. It opens ten streams a second, or more if needed to finish in 10 s. So no lookup waits for a handshake when the group takes over.

**Batching.**

Each response states the server's *room*: how many requests the sender may have unanswered. If there is room, a lookup is sent at once. Otherwise it joins the next request, which holds up to 256 lookups. While the server responds and lookups keep coming, that leaves after 8 ms even without room.

A node offers room for 4 requests, and lowers that to 2 or 1 while requests queue for its CPU. So the busier a node is, the fewer and larger are its requests. A front offers four times as much. A sender also multiplies the room by the number of whole 4 ms in its round trip to a distant server.

Lookups of the same bucket in one request share a single query, unless the front has labelled them as different readers'.

In these cases, work waits on purpose so that it can share a message:

| Case | Wait |
|---|---|
| A key is *hot*, meaning that overlapping lookups have repeated it 16 times in 0.1 s. Its server is also busy: it offers room for only 1, or answers 1 ms slower than at its best. | Requests for that key are sent 12 ms apart. Each sender keeps them at one replica, which it picks at random, unless that falls far behind the others. |
| A front or node is itself short of CPU, so its own room is 1. | Its requests to each node are sent 6 ms apart, unless half of its readers are already waiting. |
| A lookup from a relay has been decrypted, and others wait to be. | It waits for them, for up to 4 ms or 256 lookups. All then leave at once, so that no node has a beat that the relay could recognize. |
| An answer is ready, and others for the same reader are in progress. | It waits up to 2 ms for them. |

**Choosing a replica.**

The router estimates each server's delay, from its recent answers and from how long its unanswered requests have waited.

Each slot *prefers* one of its three replicas, so that each node has to cache only a third of its shards. The router departs from that in these cases:

| Case | What the router does |
|---|---|
| The preferred replica's delay is over twice another's, plus a margin of 1 to 5 ms. | It uses the other. The margin depends on the slot, so load moves gradually. The estimate decays within a second, so lookups return by themselves. |
| A server is *distant*: for about a second, all its answers have taken over 10 ms. | It keeps that estimate from decaying. To see whether the server is still distant, it sends it a copy of one lookup a second, and of at most one in 100. |
| A server's best delay is over twice another replica's, plus 30 ms. | It takes the server to be in another region, and lets no slot prefer it. Lookups go there only while the nearer replicas would take twice as long. |
| The operator has set `--prefer-own-zone`. | It prefers the replicas in its own zone, and adds 5 ms to the estimates of the others. |

**Hedging and retries.**

To *hedge* is to send a late lookup to a second server as well, and use the first answer that arrives. A lookup is tried at up to four servers.

| Event | What the router does |
|---|---|
| A lookup has waited for twice the usual delay, plus 10 ms. | It hedges, if another server should take under half as long. It does not hedge if its own process is the slow one. |
| A server fails, or says that it is behind. | It tries another, and avoids that one for a second. Until a failed server has answered again, whatever is sent to it also goes to another. |
| A server says that the answer will take a while, as when it is in doubt. | It waits, unless the server stops responding. A front or node then gives the lookup all of its request's 4.5 s. |
| A large answer to a POST is arriving. | It waits, and does not read any second copy, unless the first is too slow to meet the deadline. |
| A server refuses a lookup as overloaded. | It tries only replicas that are refusing nothing, so retries do not add to an overload. |
| No node of the group responds, or all say that they are behind. | A client asks a server of the next group to forward the lookup, or else one of the URLs that it was given. If the lookup fails, it fetches the layout again. |
| No server has responded for 250 ms. | A client tries a new connection, in case a firewall or NAT has dropped the old ones. |
| Nothing arrives on a stream for 3.2 s, or 2 s inside the cluster, while answers are due. | It closes the stream, and retries its lookups. |

Hedges have a budget of one lookup in 20, with a burst of 128 plus two for each server. Hedges away from a server that has not responded for 250 ms do not count.

**Requests from a relay.**

Each request of Oblivious HTTP has its own key, so a front does one X25519 for each. `internal/ohttp/x25519` does several at once, in generated assembly:

| Processor | At once |
|---|---|
| x86-64 with AVX-512 IFMA, such as Ice Lake, Zen 4 and later ones | 8 |
| Other x86-64 with AVX2 | 4 |
| Any other, or a build with the tag `purego` | 1, with `crypto/ecdh` |

Requests that are in the queue together form batches, in order of arrival, whether they came on streams or as POSTs. The first of a batch to get its turn does the exchanges of all. Nothing waits for a batch to fill, and a lone request uses `crypto/ecdh`.

The Go client makes the keys of its next requests in the same way, four or two at a time. It uses each once, and only within 20 ms.

The assembly has no branch or address that depends on a key. `lanes_amd64.go` states the bounds of the limbs, and the generator refuses to write an instruction that could break them. After changing it, run:

```sh
go generate ./internal/ohttp/x25519
go test ./internal/ohttp/x25519 -fuzz . -fuzztime 1m   # every code that this processor can run, against crypto/ecdh
```

**Connections.**

On Linux, all of a listener's connections wait in one epoll set. An idle one has no goroutine, and takes about 10 kB. A connection gets a goroutine only during its handshake, or while it waits for the rest of a request, for its turn in the queue, or for its client to read. On other systems, every connection has a goroutine.

An *event loop* works in *passes*. In each pass it reads all the connections that are ready, and hands their lookups to the queue together, so that they share disk reads and messages. If a loop falls behind, more are woken, up to one for each core.

A busy loop makes one pass every millisecond, and is not woken in between. The queue does not count that wait. A loop is busy from 2,000 requests a second, provided that it has four times as many active connections as requests in a pass. That condition avoids slowing down a few clients that wait for each answer before they ask again. A relay does without it, since it holds every request for longer anyway.

A process with one core makes its passes 2 or 4 ms apart while its loop sleeps for under a third of the time, and closer again once it sleeps for over three fifths. That saves up to a tenth of its CPU, and adds 2 to 4 ms to a lookup. It needs four times as many connections as requests in such a pass, and still collects finished reads every millisecond. A relay keeps to 1 ms.

Connections are read in the order in which their bytes arrived, which is not fair. So a connection must wait for a turn in the queue after 0.5 ms of reading. If its bytes have already waited 5 ms, it gets only 60 µs for anything other than lookups, such as pings and TLS key updates.

A front completes and sends an app's answer on the goroutine that read it from the node. If one message has over 24 such answers, other cores take the rest, 24 at a time.

**Disk reads.**

A pass submits all its disk reads in one system call. In an idle process, the kernel then wakes a goroutine as each read finishes. Those reads share one context, in which any beyond 256 wait their turn. If they finish faster than one core can take them, the other cores help.

A busy loop has a Linux AIO context of its own, and collects the finished reads in its later passes. So does each of the queue's goroutines while it has a backlog. Those reads wake nobody, and each core finishes the lookups that it began. The price is about 2 ms more for a lookup that needs the disk.

A node uses up to two AIO contexts for each core, plus one. Each counts 256 toward the kernel's `fs.aio-max-nr`.

If an app asks a node directly and the lookup needs the disk, the node's router treats that disk as the preferred replica. So the lookup is hedged to another node if the disk is slow.

## The queue

A lookup that needs the disk pays for its reads and its second scan when it begins. While lookups wait for the slots of a quick disk, a core collects finished reads between one job and the next.

One lock guards the queue. A core visits it once for all the reads of a pass, and takes as many apps' lookups at once as there are cores, up to 16.

Only one lookup at a time reads a given large bucket. That read also answers all the lookups for it that arrived before the read began.

**Fair shares.**

Client addresses share each resource equally, by cost. The connections of one address share that address's part equally.

- An IPv6 /64 is one address. Behind a `--trusted-proxy`, the address comes from `X-Forwarded-For`.
- Another process of the cluster counts as 32 addresses, and all handshakes together count as 8.
- Addresses are used only to index a hash table. They are never stored or logged.

A node also divides a front's share among the front's readers. For that, the front gives a number to each address and connection that has over 4 lookups in progress, and sends it with those lookups. All its other readers count as one, with the weight of 32 addresses. If an address has over 1,000 lookups in progress, the front sends those of its numbered connections on the separate streams that it uses for large lookups.

**Floors and caps.**

Readers' keys are part of the shard map, so a server has the list wherever it has data, and `internal/access` applies it. The first server that a lookup reaches grades it with two token buckets:

| Grade | Treatment |
|---|---|
| Within the key's floor, plus an eighth for hedges | *Assured*: it goes before all other jobs for `cpu` and `disk`, and takes every other turn at the remaining resources. Others' overload never gets it refused. A front marks it, and sends it to the node on streams of their own. |
| Past the floor | It waits in its address's fair share. |
| Past the cap | It is refused. |

Each server tells the leader its rate for each key, in the report that it sends twice a second anyway. The reply has the sum. While that is within a limit, every server's bucket fills at the whole limit, and otherwise at its share of the demand. The cap of readers without a key is divided by max-min fairness, so that a flood at one server leaves the others theirs. A large answer takes further tokens of a floor.

A connection that carries assured lookups is in a second epoll set too, which a loop that is behind empties first. While assured lookups share a process with late ones, every goroutine yields after 0.5 ms, a pause for the log lasts 5 ms at most, and their answers wait for no others.

A node refuses a lookup that was let in by a map from before the last revocation, 2 s after it has learnt of that itself. So a front that is cut off or has just restarted cannot answer by an old list. Records need no node, so only a server that is ready gives them.

**Overload.**

A job is *late* once it has waited 20 ms, or 1 s for any resource but `cpu` and `disk`. On Linux, the wait counts from when the kernel received the request.

1. **A short backlog is served in full,** so a pause or a burst causes no refusals. Each reader's newest job goes first, since that one may still be in time.
2. **A reader whose jobs have been late for 1.5 s has a *standing queue*.** Its late jobs are refused, until it has had none for 250 ms.
3. **Many light readers can have a standing queue together.** That is so if 8 or more readers are waiting, and most have been late for 1.5 s although they have only one job each. It applies to the connections of one address, and to all addresses. For `cpu` it also takes about 64 waiting requests, since refusing fewer would free nothing. All their late jobs are then refused, until these conditions have not held for 250 ms. Meanwhile the newest of them goes first.
4. **Some late jobs are served even so, if refusing does not help.** Refusing an app costs half as much as answering it, so thousands of apps that retry at once could keep each other late for ever. The signs are that, for 1.5 s, under one job in 32 is in time, or a quarter of the late ones arrive within 10 ms of their reader's last refusal. The server then answers one late job in 64. After 30 s of that, it doubles the share every 1.5 s, up to one in two.
5. **A job that has waited 3 s is dropped,** or 10 s if it is `spare` work other than a lookup. Nothing else refuses `spare` work, or a request for IPNI's `/metadata`, whose reader would mistake a refusal for a removal.
6. **A whole request has 4.5 s.** Time spent waiting for the client to read does not count, and the time starts afresh after each large answer.

## The store

The cache holds the following, in order of priority:

1. Each file's directory of cells, and of the blocks in its crowded cells. These take about 1% of the size of the entries, and are kept even if they exceed the limit.
2. Heavily read files, whole. These are the small, recent entry files, and the record files if lookups read them.
3. Other files, whole, as long as the remaining memory could still hold half of the remaining data. So a store that fits in the cache is never read from disk.
4. The buckets of the other files that save the most reads for their size: those that are often requested, and then the smallest. Since each slot prefers one replica, a node has to cover only a third of its data.

Merges, repairs and scrubs evict no blocks, and occupy no core while they wait for the disk. After a restart, the cache refills while the node serves. That reads three times its size, to find the smallest buckets.

Lookups read with `O_DIRECT` and Linux AIO. If either is unavailable, 32 threads do the reads, which takes several times the CPU. Without `O_DIRECT`, the page cache also uses memory, beyond `--cache-mib`. The metrics for all this start with `hushdex_node_disk_read` and `hushdex_node_cache`.

**Duplicate entries.**

Providers often advertise the same hashes again. Workers drop most of these repeats, and a node drops the entries that it already has before it logs a step.

That check is expensive if the entries are not cached. So the node first looks up 16 of the context's new entries on disk. It checks the rest only if most of those were repeats, if lookups are not using the disk, and up to 4,000 entries a second. Otherwise it stores the duplicates, and leaves them to merges, which need no random reads. A duplicate never appears in an answer.

If 8 MiB of duplicates are waiting for a merge, the node stops fetching the log until it has merged them. So a flood of repeats slows ingestion down, and does not fill the disk. Other providers wait behind only a few seconds of the flood.

Duplicates take at most about a sixteenth of the store, and a 64th once it is idle. Counting the log and one merge too, nodes of about 1 GB grew by 11 to 12% at the peak (`hushdex-lab bench repeats-cold`, at release 1f2b03a).

**Small contexts.**

Each entry of a small context has an *inline record*. That is a copy of the context's sealed record, its provider's number and its class. So a lookup gets the record in the same read as the entry, and always sends it whole. Every node keeps one bit for each generation, which is set if that is small and live. A removal clears the bit.

**Overrides.**

Changing a small context cannot rewrite all its inline records at once. So the new record goes to every node's record files, and a record there takes precedence over inline ones. In the same way, one record can make a small context large, or a large one small.

If the context is small afterwards, that record is called an *override*. It costs a lookup of that context one more read. Every merge brings the inline records that it copies up to date, and removes those of contexts that have become large. A node drops an override once no file can need it. `hushdex_node_overrides` counts them.

A node also rewrites files just to be rid of overrides:

- when the overrides reach 1/64 of the size of the files that may need them. The share is 1/32 during a bulk load, and 1/256 when idle;
- otherwise after about three days of running.

It does not do so while its disk is full, or while it is copying slots from other nodes, whose pages may have older records.

**Making large contexts small can grow the store,** since it adds the record to each of their entries.

**Merging.**

Entries have no versions, and removals leave no tombstones. So any files can be merged in any order, a few slots at a time.

A merge reads about 8 MiB, or a 512th of the store if that is more, and writes one file. It always takes at least one whole slot. If its output is over 1 GiB, it is split by key into several files. Those count as one in the table below, and a lookup reads only one of them.

A file is merged once the smaller files in its slots add up to some share of its size, or once some share of it is dead:

| State of the store | Smaller files | Dead entries |
|---|---|---|
| Bulk load, at over 20,000 entries a second | About its whole size | 1/8 |
| Normal service | 1/16, or as little as 1/64 if the store does not fit in the cache | 1/16 |
| Storing duplicates | As little as 1/100 | 1/16 |
| Idle, after 15 s without a change | 1/64 | 1/64 |

Below these shares, removed entries stay on disk, but are never served.

While the node has lookups, merges pause so as not to delay them:

- An ordinary merge pauses for eight times as long as it has worked.
- An urgent one, as in a bulk load, pauses for as long as it has worked. It pauses for up to eight times as long if over 1% of lookups take more than 5 ms.
- One that ingestion is waiting for does not pause.

**A full disk.**

A node with a full disk keeps following the log until it cannot log any more, or holds 32 MiB that it cannot flush. That limit is lower on a disk of under 512 MiB. Reclaiming space takes enough room for one merge. A node that has no room to open or create its store still starts, says so in status, and tries again every 2 s.

The commands that relieve a full group are `group add`, `group replace` and `group cancel`. Each changes the shard map, so the full nodes must be able to log everything up to that change. For that, a node keeps a *reserve* in the file `data/reserve`:

- The reserve is an eighth of the disk, and at most 256 MiB. The node allocates it once the free space falls below four times that.
- While full disks leave a group without a majority, the catalog accepts no additions, unless a complete node of that group has ample room. Otherwise the log would soon outgrow the reserves. Changes of metadata wait too, after the first 16 MiB of them, or an eighth of a smaller reserve.
- If the disk fills, the node spends the reserve to reach the next shard map.
- From then until it has made the reserve again, the node takes no other changes, and makes only merges that free space. That needs twice the reserve free, or only an eighth more than the reserve once no shard is leaving and merges can free no more. If its group needs that node, the catalog accepts no additions meanwhile.
- A shard waits to move to a node if it would leave less free space than the reserve.

A disk of under 2 GiB slows ingestion, because only an eighth of its reserve may be waiting for acknowledgement.

## Answers and their padding

The server aims for an answer of at most 1 MiB, or 4 KiB for each candidate if that is more. It counts all records as if they were sent whole. Every key starts brief. Keys then become full, smallest first, while there is room.

If even the brief forms exceed that size, the server withholds the keys that only *crowding* providers have. A provider is crowding if it has more keys in the bucket than 32 plus twice the expected candidates, which happens only if it has searched for such hashes. The other keys stay, and may use a quarter of the target size to become full. If the answer is still over 30 MiB, the keys of the providers with the most keys are withheld too.

A server pads nearly all answers, and all refusals, to one *usual* size. The possible sizes are 2, 3, 4, 6, 8, 12 and 16 KiB, and so on up to 1 MiB. It has one usual size for answers that have a span, and another, of at least 16 KiB, for the rest.

To choose them, it looks up 1,024 random buckets every 10 s, and takes the smallest size that fits about 99% of those. For buckets of 16 candidates in large contexts, the two sizes are 2 and 16 KiB. They grow if buckets are fuller, or have many small contexts.

## What IPNI's client hides

`DHashClient` first asks `/encrypted/`. It then asks `/metadata` for each context that it found, and a providers URL for each provider's addresses. If one of those later requests fails, it leaves the provider out and reports no error. It even remembers a failure of the providers URL for two minutes. Hushdex makes such failures rare:

- `/metadata` waits out an overload for up to a minute, and still answers for 70 s after a context is removed or its provider is rebuilt. That holds across any moves and restarts, unless a group's disks are nearly full.
- It also waits that long for a server that is not ready, or a group that is down, if the server had answered either endpoint in the last 5 s. A balancer that sends `Hushdex-Repeats-503` gets the refusal at once, to try another server.
- `/encrypted/` answers 503 for a hash that has providers unless every group has answered this server in the last second, since any may hold their metadata.
- A server that is stopping serves `/metadata` for longer than `/encrypted/`, and a worker that is stopping serves for one more second.
- `/encrypted/` answers 503 for a hash that has providers, unless the catalog has confirmed in the last 0.1 s that a worker is up. It does so too while a worker's URL neither answers nor refuses connections, unless it is given up with `hushdex ingest forget`. The workers fetch the start of each other's `/providers` for this, or `/health` until an upgrade has finished. A running worker's URL that answers nothing at all counts only once another has reached it, since a firewall may let only readers through.
- A worker that knows that its large packets are lost answers `/providers` with a short 503, so that the client goes on to the next.

## What faults cost

Each scenario was run once at commit def3fb5, with `--fronts 2 --records --members 5 --cache-mib 2`, on 4 cores of a busy AMD EPYC. Each row shows its worst scenario. No answer was wrong.

| Fault | Lookups refused | Longest wait for an acknowledgement, s | Recovery, s |
|---|---|---|---|
| A node, its disk or its zone | None | 6.6 | 5.9 |
| A worker | None | 7.3 | 2.7 |
| The leader or its disk | None | 5.6 | 4.0 |
| A follower or a front | None | 2.4 | 5.8 |
| `rolling-restart`, `grow`, `drain`, `spare` | None | 5.1 | 6.3 |
| `fill-group`, `flap` | None | 10.9 | 4.3 |
| `kill-everything`, `group-down`, `no-majority` | 24% | 13.8 | 6.7 |
| `overload` | 3% | 10.9 | 3.5 |
| `crowded-hash`, at a later commit on a quiet machine | None | 27, to walk its own chains | 0.5 |
