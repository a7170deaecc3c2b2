# The journal

Each entry records [a bug](#bugs) or one decision: the problem, the options with their numbers, what failed, and the wrong guesses.
An entry stays as it was written when its decision is replaced, and a line under its title then names the successor.
Figures are from each entry's own commits and machines, so they seldom compare across entries. [The manual](../docs/architecture.md) describes today's product.

A new entry needs a row here. An empty last column means that the decision still holds.

## Read path

| Entry | Decision and outcome | Superseded |
|---|---|---|
| [main-job](main-job.md) | The number to raise is correct lookups a second per server core, at a p99 under 40 ms, during ingestion. Lookups outnumber new entries 30 to 1. | |
| [one-index-for-life](one-index-for-life.md) | A reader is told the index's name, or takes that of over half of its URLs, and never switches. It replaced the probes, timers and vouching by which readers followed a reindex. | |
| [one-queue](one-queue.md) | All work waits in one fair queue, and only 1.5 s of lateness is an overload. It replaced ten mechanisms and the event loops. Beside bad neighbours, refusals went from 9,741 of 15,000 in its first version to 283, and 40 ms is still missed. The four packages have 12% fewer lines, and not a third. | Partly: floods, by [spare-work](spare-work.md). |
| [spare-work](spare-work.md) | Handshakes, other paths and bulk work rest while lookups wait. Beside bad neighbours none is refused, at a p99 of 58 to 121 ms. It met 40 only while a fault kept new readers out. | |
| [overload-by-apps](overload-by-apps.md) | An overloaded crowd's late lookups are all refused, also the last of each batch. At three times the held rate, timely answers went from 0.02 of it to 0.7 or more. A crowd that asks again at once is served in part, and large lookups give way. | |
| [naming-readers](naming-readers.md) | A front names a reader to the nodes while it has over 4 lookups open, so that a flood fails only itself. | |
| [read-path-profiles](read-path-profiles.md) | Why apps, relayed and lone lookups miss their targets: sockets, TLS and waking take most of each budget. A refusal costs half an answer, which bounds an overload. | |
| [idle-connections](idle-connections.md) | Idle connections wait in one epoll set, and a loop runs the same blocking code for those that are ready. One costs a collection 2.5 µs, from 11. nbio cost more than goroutines. | |
| [one-server](one-server.md) | One bounded HTTP server behind every listener. Beside 8,000 handshakes, readers' p99 went from 761 to 14 ms. | |
| [readers-proxy](readers-proxy.md) | Any proxy variable covers every connection of a reader, and one that cannot be followed is an error. The gateway resolves no `/dnsaddr`. | |
| [native-protocol](native-protocol.md) | Lookups travel in batches, and answers in frames: 259,000 exact lookups a second per core, against 10,400 stock ones. Only a POST was built. | Partly: streams and the rule for batching, by [one-hop](one-hop.md); the sharing of records, by [named-records](named-records.md). |
| [named-records](named-records.md) | A node names the records that the asker holds. An answer of 16 candidates went from 8.2 kB to 837 bytes. | |
| [lookup-cost](lookup-cost.md) | A bit for each generation, and buckets written straight from their rows: 1.8 µs for a scan. Most of the rest was requests. | Partly: the pace of requests, by [one-hop](one-hop.md); cold reads, by [disk-reads](disk-reads.md). |
| [front-role](front-role.md) | A front is a spare's replica with a report of its own kind, which no round waits for. | Partly: the log now remembers fronts, as [truthful-status](truthful-status.md) tells. |
| [fronts-or-haproxy](fronts-or-haproxy.md) | Fronts, and not HAProxy routing by the shard map: 145 to 166 µs a lookup against 230 to 250. | |
| [fronts](fronts.md) | A front asks as of 2.5 s ago, so that it can hand a gateway the node's bytes unread: about 6 µs a lookup, from 9. | Partly: whom a front asks, by [passing](passing.md) and then [one-hop](one-hop.md); its server, by [one-queue](one-queue.md). |
| [gateway](gateway.md) | The gateway keeps no cache, which would break chain order. fasthttp doubled it, to 27,400 lookups a second on a core. | Partly: its server, by [one-server](one-server.md); its statuses, by [dialable-answers](dialable-answers.md). |
| [gateway-cost](gateway-cost.md) | The copy of the records may take an eighth of memory. A beat of 2 ms took the gateway from 18,100 to 21,800 lookups a second. | Partly: the beat is gone, see [one-hop](one-hop.md). [one-server](one-server.md) has later figures. |
| [dialable-answers](dialable-answers.md) | Providers that can be dialled come first, and no address may cost a reader a provider. Four reported losses were mended, and four more found. | |
| [narrow-links](narrow-links.md) | Timeouts and retries allow for the time that answers are seen to take, and handshakes are rationed. At 128 kbit/s, 0 to 3 of 20 relayed lookups had succeeded, and now all do. | |
| [old-runtimes](old-runtimes.md) | The TypeScript client needs only ES2022 and no streams, and does X25519 itself, for 14 kB more. | |
| [fallback](fallback.md) | A gateway asks another router only for what the index says nobody has. Its readiness is a lookup of a random hash. | |
| [bounded-buckets](bounded-buckets.md) | Each key of a default answer is full, brief or withheld, within 1 MiB, and a long bucket is read once. A neighbour's failures went from up to 94 in 100 to none. | |
| [colluding-providers](colluding-providers.md) | Thirteen providers together can still fail a bucket. Each simple rule against that gives a wrong answer or lets them stop honest chains, so none was built. | |
| [bucket-shares](bucket-shares.md) | Each provider got a share of an answer, and its keys were withheld past 30 MiB. Neighbours' answers were right, but took up to 1.6 s. | By [bounded-buckets](bounded-buckets.md). |
| [crowded-buckets](crowded-buckets.md) | No limit may apply to a count that another provider controls. The cut keeps each class's newest context, and clients fetched a bucket over 30 MiB in halves. | Partly: halving and the 30 MiB, by [bounded-buckets](bounded-buckets.md). |
| [admission](admission.md) | Shed a queue that stands for 200 ms, and throttle in the client. Timely answers in overload went from 291,000 to 535,000 a second. | By [sharing](sharing.md), and then [one-queue](one-queue.md). |
| [sharing](sharing.md) | Each reader got its own limit on waiting, and answers are sent only as the reader takes them. Before, 128 connections could shut a node for 30 s. | Partly: the limits, accounts and pacer, by [one-queue](one-queue.md); the bounds on memory, by [one-server](one-server.md). |
| [event-loops](event-loops.md) | Apps' connections were parked on epoll loops. That saved a fifth of a front's CPU, and 7,200 lookups a second per core still missed 20,000. | By [one-queue](one-queue.md) and [one-server](one-server.md). The loops are gone. Huge pages stay. |
| [stock-requests](stock-requests.md) | A loop beside fasthttp's took stock lookups from 7,522 to about 11,000 a second per core, short of 15,000. | By [one-queue](one-queue.md) and [one-server](one-server.md). The loop is gone. |
| [positions](positions.md) | Askers state the newest position that they know to be published, so a node that was paused with its clocks refuses. | |
| [uneven-disks](uneven-disks.md) | No single read says that a disk has got quicker or slower. Refusals on an uneven disk went from 78% to none. Deleting the guess alone did not do. | |

## Routing

In the order in which the decisions came, and those from one-hop on are today's. At first the client and the forwarding node each routed with code of their own, starting from the batches of [native-protocol](native-protocol.md). One router then replaced both. Its pace became a beat, with passing between fronts, and both were removed.

| Entry | Decision and outcome | Superseded |
|---|---|---|
| [hedging](hedging.md) | Hedge a target's silence and not a lookup's lateness, within a twentieth of lookups, and probe it back. The worst second of a failover was 15 to 32 ms. | By [one-router](one-router.md), and then [the-tail](the-tail.md). |
| [scale](scale.md) | Only the next group forwards, and idle connections cost nothing. Work that grew with the square of the cluster had collapsed 1,000 nodes, which then held. | Partly: holds and probes, by [one-hop](one-hop.md) and [the-tail](the-tail.md); the gap between rounds, by [thousand-nodes](thousand-nodes.md). |
| [forwarding](forwarding.md) | A node sent a busy peer one message every 2 ms. At 60,000 forwarded lookups a second, 97% were timely on five cores, where 2% had been on four. | By [one-router](one-router.md), and then [one-hop](one-hop.md). |
| [failover](failover.md) | The store's writer was the slow part, and not the fault: the worst second went from 88 ms to between 13 and 38. Later, bursts were kept from a replica that is 45 ms late. | Partly: leaving a slow replica, by [the-tail](the-tail.md); lasting refusals, by [one-queue](one-queue.md). |
| [two-billion](two-billion.md) | Messages, not lookups, filled 72 nodes. Gathering for three times a node's delay took refusals from 15% to none at 250,000 a second. | Partly: gathering, by [one-router](one-router.md) and then [one-hop](one-hop.md); one chain's speed, by [far-chains](far-chains.md). |
| [one-router](one-router.md) | One router for clients, fronts and nodes, after a review found five stalls in the two before it. It held lookups for 4 to 8 ms, to fill requests. | Partly: the pace, by [one-hop](one-hop.md); hedging and probes, by [the-tail](the-tail.md). There is still one router. |
| [passing](passing.md) | Fronts passed lookups to each other, and sent on one beat. That took 20 to 30% off the nodes, and was no quicker. [gateway-cost](gateway-cost.md) and [lookup-cost](lookup-cost.md) then tuned the beat. | By [one-hop](one-hop.md). Passing and the beat are gone. |
| [one-hop](one-hop.md) | Gateways ask the nodes over streams, and replies set the pace. On 12 machines the median went from 6.7 to 3.6 ms, and gateways' p99 was 3 ms worse. It tells why the beat and passing were built, and then removed. | Partly: the cost of a middlebox, by [silent-targets](silent-targets.md). |
| [gathering](gathering.md) | A front that is short of CPU keeps its requests to each node 6 ms apart. Room alone gathered nothing until the cores were full, and apps had cost a third more than with the beat. | |
| [cold-rounds](cold-rounds.md) | A busy goroutine collects its own reads, and lookups reuse their memory. The tail is now how the kernel shares cores between nodes and ingestion. Spacing all requests and prefetching failed. | Partly: priorities, raw calls and reopened folders, by [lookup-priority](lookup-priority.md). |
| [lookup-cpu](lookup-cpu.md) | Where a cold lookup's CPU and time go. Caching the smallest buckets saves a seventh of the reads. A node is still at three times the floor, and more prefetching only moves its waits. | |
| [lookup-priority](lookup-priority.md) | A node raises its priority while its cores have idle time. `lookup-cold` held 17,000 a core at the standard size, 1.27 times f9691e9, and missed 1.5. | Partly: how soon the priority falls, by [priority-in-bursts](priority-in-bursts.md). |
| [priority-in-bursts](priority-in-bursts.md) | A node keeps nice −10 for up to 5 s on full cores, since bursts of ingestion had ended its priority just when it was needed. | Undone, and then by [lookups-go-first](lookups-go-first.md). |
| [readers-keys](readers-keys.md) | Readers' keys are in the shard map, and a lookup within a floor goes first. In an overload the newest reader goes first, and a closed connection's handshake earns nothing. | |
| [lookups-go-first](lookups-go-first.md) | A backlog waits only in the queue, a fast disk gets its slots at once, and a handshake is paid for by its first lookup. A node on 16 cores no longer stalls after a lull. `lookup-cold` gained nothing. | |
| [full-cores](full-cores.md) | The priority comes with the first lookups. Longer rounds on full cores save a twentieth of the CPU and hold no higher rate, so they were not kept. | Partly: the rounds, by [rounds-by-load](rounds-by-load.md) |
| [rounds-by-load](rounds-by-load.md) | Where every µs of a cold lookup goes, and why a step stays behind. Nodes change their priority together, and a busy one-core process has rounds of up to 4 ms. That saves a tenth of the CPU at most, and a higher held rate is not shown. | |
| [longer-rounds](longer-rounds.md) | Rounds stay at 1 ms. Rounds of 4 to 8 ms saved up to a fifth of a node's CPU, and made the tail worse. | By [rounds-by-load](rounds-by-load.md) |
| [saturated-nodes](saturated-nodes.md) | A cold node with a full core can fall behind the log and give up its lease. Longer turns for dedup did not help. | |
| [read-path-rooflines](read-path-rooflines.md) | Profiles and floors of the read path's missed targets. Profile-guided optimization and a cheaper second scan gained nothing. | |
| [the-tail](the-tail.md) | One estimate of each target's delay, and no probes. Hedging sooner and priorities gained nothing. A wider margin beside busy replicas costs a lost zone about 6 ms. | Partly: the slow disk, by [own-disk](own-disk.md); failed targets, by [silent-targets](silent-targets.md); priorities, by [cold-at-full-size](cold-at-full-size.md). |
| [own-disk](own-disk.md) | A node's router leaves and hedges its own disk like any target. With that at a tenth, the worst second went from about 700 ms to between 15 and 76. | |
| [silent-targets](silent-targets.md) | A new connection when every stream is silent: 0.28 s, not 3.9. A failed target's lookups also go to a sound one, so a lost zone delays lookups only once. | |
| [regions](regions.md) | No slot prefers a replica in another region. A change is in doubt for under 140 ms where it was 208 to 280, since the most central member leads and the commit overlaps the prepare. | |
| [nearness](nearness.md) | A target that never answers quickly is left, and probed with copies. Keeping to a close zone is a setting, since it costs cache. | |

## Store

| Entry | Decision and outcome | Superseded |
|---|---|---|
| [storage](storage.md) | Our own files for uniform keys, and not Pebble: 2.1 µs a bucket against 19.3, and 28.6 bytes an entry against 35.3. | Partly: mapped files and the page cache, by [disk-reads](disk-reads.md) and [block-cache](block-cache.md). |
| [disk-reads](disk-reads.md) | A lookup notes what it lacks and is tried again, over `O_DIRECT` and AIO: 11 to 13 µs a read in batches, within 1.3 times the floor. | |
| [block-cache](block-cache.md) | One budget of memory for directories, whole files and buckets. 17.4 GB with a seventh cached took 0.49 to 0.56 reads a lookup. `lookup-cold` took 0.75, and missed 0.7. | Partly: seeding and admission, by [cold-at-full-size](cold-at-full-size.md); a real node's size, by [real-sizes](real-sizes.md). |
| [cold-at-full-size](cold-at-full-size.md) | The cache and askers keep to the preferred slots, and disk calls hand over their processor. `lookup-cold` went from 7,560 a core to between 9,600 and 15,700, and missed 20,000. Those runs had ingestion at nice 10, which starved it and was taken out. | |
| [real-sizes](real-sizes.md) | At 10.9 million contexts, an empty front is ready in 30 s, and records on disk cost four fifths of the rate. A 17 GB store's slow periods were the shared disk, and one long copy, which is gone. | |
| [merges-and-lookups](merges-and-lookups.md) | Merges rest eight times as long as they work, which halved their peak of 0.47 cores. Resting between rounds showed no gain, and was removed. | Partly: records in memory, by [block-cache](block-cache.md). |
| [repair](repair.md) | One paged copy, with no snapshot, fills, mends and moves. Writing pages as files, four at a time, took it from 16 MiB/s to 121, and later changes to about 200. | |
| [replacing-data](replacing-data.md) | A node deletes nothing until others have read what would replace it. That doubles their reads for a repair. | |
| [repeats](repeats.md) | Nodes probe for repeats, at 3.7 µs each and 0.001% growth. A filter at the worker won every column, and was left out as inexact. | Partly: by [repeats-at-the-worker](repeats-at-the-worker.md). Nodes still probe what gets through. |
| [cold-repeats](cold-repeats.md) | Each byte stored unprobed calls for 16 of merging. A cold flood grew the disks by 11.8% and not 104%, which still missed 2%. | Partly: most repeats now stop [at the worker](repeats-at-the-worker.md), and [disk-reads](disk-reads.md) changed when a node probes. |
| [small-contexts](small-contexts.md) | A small context's record is stored beside its entries. A change is an override that each node merges away by itself. | |
| [inline-records](inline-records.md) | Files note how many overrides they have seen, so records need no version. Two billion generations open in 4 s and 970 MiB, and a slot can pass 1 GiB. | |
| [room-for-uploads](room-for-uploads.md) | A conversion waits for room, a bucket gets few copies of records, and endless chains leave room on every disk. | |
| [cheaper-uploads](cheaper-uploads.md) | One filter for the table, tables for signatures, and fewer goroutines and compactions. Profile, roofline and results. | |
| [twenty-million-uploads](twenty-million-uploads.md) | Fences grew on a node's heap, and now count in its cache. An upload's CPU rises by up to 60%, mostly in the catalog. | |
| [cost-of-an-upload](cost-of-an-upload.md) | An upload costs the catalog about 15% less than at f9691e9, and all servers together hardly less. Point reads are still a third. | |
| [contexts](contexts.md) | Five million contexts fit: no process passed 511 MiB. The catalog limited the load, to 6,000 advertisements a second. | Partly: the cost of a lookup, by [named-records](named-records.md); a node's memory, by [block-cache](block-cache.md). |
| [outside-assumptions](outside-assumptions.md) | `io_submit` can wait, so the runtime is told of it, at no cost that we could measure. The linknames are tied to a version of Go. | |
| [node-deletions](node-deletions.md) | Every deletion by a node, and its proof. A node drops a slot only once another has all of it. | |

## Ingestion

| Entry | Decision and outcome | Superseded |
|---|---|---|
| [bounded-steps](bounded-steps.md) | Announces go in batches, and rounds begin only as fast as the catalog answers queries. On 3 cores, p99 at 2,500 a second fell from 10 s to about 3. | |
| [signature-tables](signature-tables.md) | A comb on the library's points replaces our own curve arithmetic, at the same speed. An upload costs about what it did at ab2859b0. | |
| [cause-of-delay](cause-of-delay.md) | A chain's worker samples what it waits for, and others ask it over the mesh. Nothing goes in the log. A sample of 5,000 chains takes 0.28 ms. | |
| [takeover](takeover.md) | A block comes from the publisher or storetheindex's CAR mirror, whichever gave the last. A backlog from 80 ms away took 0.2 s, from 9.1. No blanket permission is imported. | |
| [ingest-state](ingest-state.md) | All of ingestion's state is in the ledger, fenced by a random token, so any worker gives the true status. That costs a write and a delete for each advertisement. | Partly: expiry is off by default, see [silence](silence.md). |
| [decoding](decoding.md) | A scanner for the spelling that encoders write, with the library behind it: 102 ns a hash against 2,564. | |
| [fetching](fetching.md) | The address that last delivered is asked first, and a guard sits in the dialer. Our own transport took a fetch from about 230 µs to 160. | Partly: that transport is gone, see [untidy-publishers](untidy-publishers.md) and [cheaper-uploads](cheaper-uploads.md). |
| [long-chains](long-chains.md) | Waypoints let a successor walk in parallel (2.9 s against 8.2), and 16 turns bound a worker's memory. | Partly: by [replay](replay.md) and [far-chains](far-chains.md). |
| [replay](replay.md) | A restarted worker reuses its spool. With busy-polling 100,000 advertisements took 34 s, and missed 30. A lower priority starved ingestion, and was taken out. | Partly: polling is gone, see [untidy-publishers](untidy-publishers.md). [yielding](yielding.md) has the pace that was wanted. |
| [untidy-publishers](untidy-publishers.md) | Retry inside the fetch, behind one pacer for each address, and ask past caches. A chain that had nothing after 120 s takes 1.1 s. | |
| [reading-ahead](reading-ahead.md) | Stretches are fetched from every sampled head and announce, or in batches, and the one walk that decides takes them by CID. | |
| [far-chains](far-chains.md) | Up to 32 advertisements of a chain are fetched at once: 1.1 million hashes a second from 20 ms away, against 640,000. | |
| [repeats-at-the-worker](repeats-at-the-worker.md) | A file of keys for each large context, vouched for by a stamp in the ledger. Cold growth went from 31% to 0.002%, for 14% more disk. | |
| [yielding](yielding.md) | Workers slow down while lookups are slow, to no less than 120,000 hashes a second. The runs do not show that it saves a rate. | Partly: an advertisement's charge, and when a lookup is slow, by [loading-limits](loading-limits.md). |
| [stream-bursts](stream-bursts.md) | Six sources of bursts were spread out. With a quieter lab too, the worst second went from 106 ms to 26. The gains could not be told apart. | |
| [cheaper-stream](cheaper-stream.md) | A context's keys stay in memory, two SHA-256 blocks go at once, the sweep gives way, and chunks are paced. The catalog and workers went from 0.28 cores to 0.16, and their bursts from 1.0 to 0.6. A better tail is not shown. | |
| [slow-load](slow-load.md) | Loading had slowed mostly because the catalog never settled: now 8 s, from over 300. One chain may have 48 MiB unpublished, not 16. | Partly: what a chain may have unpublished and in flight, by [loading-limits](loading-limits.md). |
| [loading-limits](loading-limits.md) | A long chain was held by its window: with up to 192 MiB unpublished it took 23 s, not 51. Small advertisements need a core for each 1,100 a second, and are now charged what they cost. | Partly: an advertisement's cost and charge, by [ingest-cpu](ingest-cpu.md). |
| [ingest-cpu](ingest-cpu.md) | Ingestion's CPU went to waking threads for messages. With fewer and cheaper ones the stream takes 0.48 cores, not 0.64. A replay took 89 s, and misses 75. | |
| [silence](silence.md) | Silence hides and deletes nothing by default, where it did after 7 and 14 days. A chain moves to a worker that can fetch it. | |
| [addresses](addresses.md) | Only a publisher's first address, or one that its key vouches for, can call a block missing or replace a chain. A move with a new chain cannot be told from a replay. | |
| [one-way-to-read-again](one-way-to-read-again.md) | A live chain is never rewound. A refill keeps every decision, a rebuild fills a hidden draft and swaps it in, and rejections wait on lists. Old logs replay in a frozen copy of the ledger. | |
| [rebuilds-with-mirrors](rebuilds-with-mirrors.md) | Before a swap, each publisher's worker proves that the draft has all that lookups show under its heads. Inferring that from the live chain lost content in four ways. | |
| [refilling](refilling.md) | A reset or a reindex keeps every decision and fetches only entries, and the provider returns all at once. One missing block hides it until the operator gives that up. | Partly: a reset, and reading anew, by [one-way-to-read-again](one-way-to-read-again.md). |
| [shared-bare-url](shared-bare-url.md) | A request for the head names the index and the head that it follows, so an old `publish` folder can refuse another folder's index. | |
| [ipni-status](ipni-status.md) | IPNI's status API is a second form of the same handlers, under `/ipni`. Without a pause between queries, two pollers went from 47 to 1,480 answers a second each. | |
| [heads-that-cannot-be-told](heads-that-cannot-be-told.md) | An old signed head is harmless only if the ledger knows something after it. In three cases it does not. | Partly: a lagging mirror, by [after-a-skip](after-a-skip.md). |
| [gaps](gaps.md) | Nodes keep a removed context until the chain has made up for a superseded advertisement. A later addition can show before that removal. | |
| [reading-lists](reading-lists.md) | A list or a CAR file is read whole, or refused with its cause. `--replace` takes four advertisements, and leaves no gap. | |
| [after-a-skip](after-a-skip.md) | After a missing advertisement is skipped, a chain changes that provider only once it is known to be past the skip, or by `provider accept`. | |
| [postponed-entries](postponed-entries.md) | A 404 only postpones: missing entries become a debt, and a missing advertisement waits for the operator. It replaced four tests of whether a 404 could be believed. | |
| [mirrors-in-gaps](mirrors-in-gaps.md) | Rows name the open gap, so a mirror that takes over inside one commits a removal only with the rest of it. | |
| [publishing-package](publishing-package.md) | Append-only packs and shared writes let a service save 7,000 advertisements a second, in a folder that can still be copied and shared. | |
| [publisher-folder-damage](publisher-folder-damage.md) | A pack records where its confirmed records end, which tells damage from an interrupted write. | |
| [long-lists](long-lists.md) | Late permission for 300,000 advertisements takes time in proportion to their number. | |

## Catalog

| Entry | Decision and outcome | Superseded |
|---|---|---|
| [one-log](one-log.md) | One log orders everything, and not one for each shard. A full burst is 2.2 MB/s. | |
| [election-reserve](election-reserve.md) | The log keeps 32 MiB allocated that only elections may use, so full disks no longer cost the catalog its leader. Space for votes alone would not have done. | |
| [raft-library](raft-library.md) | etcd's Raft and not hashicorp's, since it replays from a seed and can lead on a full disk. It committed 164 MB/s. | |
| [abstention](abstention.md) | A member that starts takes no part until it has surveyed the others: 100 ms. The price is that one dead and one restarted, of three, need the operator. | |
| [publication](publication.md) | A store holds only what is published, so entries need no versions. Published and acknowledged are one position. | Partly: doubt and a new leader's 4.4 s, by [prepare](prepare.md); one chain's share, by [slow-load](slow-load.md). |
| [prepare](prepare.md) | A second phase, and lease holders in the log. With the leader killed every 4 s, lookups in doubt went from 59% to 0.05%. | Partly: rounds that hurry, by [grace](grace.md). |
| [grace](grace.md) | A grace of 0.75 s lets a dead node's silence stand for a prepare. At 999 simulated nodes with a death every 2 s, 0.42% of lookups ask the leader, and not 58%. | |
| [peers](peers.md) | Without the catalog a group answers under peer leases, and two of three as a pair. It refuses 0.39% during additions. A question for each batch came first, and was too slow. | By [panel](panel.md). |
| [terms](terms.md) | Peer leases end after 35 s, which the catalog waits out. Endless answers without a catalog, unaided recovery and true answers cannot all be had. | By [panel](panel.md). |
| [panel](panel.md) | One panel of up to nine processes bounds the published position without the catalog, for as long as the operator sets. A dead group waits for no term. | |
| [lagging-followers-renew-panels](lagging-followers-renew-panels.md) | Followers that lag can renew a closed panel. That is safe, since they are then no witnesses of its close. | |
| [restores-that-cannot-be-told](restores-that-cannot-be-told.md) | Three harmful restores look just like sound ones, so the manual names them. | |
| [marks](marks.md) | New epochs are even, so only what an older release wrote is excused for lacking one. | |
| [identity-of-a-log](identity-of-a-log.md) | A log is known by its founding entry, which every release has. Each restore adds a random number. | |
| [thousand-nodes](thousand-nodes.md) | Shared confirmations, and rounds spaced by the square root of the nodes, halve the leader's messages at 999. The simulated median acknowledgement rose from 0.28 to 0.46 s. | |
| [mesh](mesh.md) | Framed messages over mutual TLS, with a connection for each lane. A dead one is noticed in 2 s, and an idle one costs nothing. | Partly: the writing of large messages, by [loading-limits](loading-limits.md). |
| [rules-in-the-log](rules-in-the-log.md) | Rules and limits are in the log, and members compare a running hash of outcomes. Before, one odd follower lost 262 of 600 hashes. | Partly: how old steps are replayed, by [one-way-to-read-again](one-way-to-read-again.md). |
| [forgetting](forgetting.md) | Dead rows are dropped, but for the first of each stretch: 0.8 bytes an advertisement against 219 to 337. An old head still cannot bring content back. | Partly: how long a removal is kept, by [forks](forks.md), and the sweep, by [deletion-queue](deletion-queue.md). |
| [forks](forks.md) | A context's rows stay until its removal is 10,000 advertisements old, so a fork either keeps the removal or is declined. | |
| [classes-and-limits](classes-and-limits.md) | The ledger numbers a provider's offers from 1 to 16, so that a cut loses no protocol. It refuses 16 keys that lie 64 times too close. | Partly: classes, by [address-classes](address-classes.md); large buckets, by [bounded-buckets](bounded-buckets.md). |
| [address-classes](address-classes.md) | Whole addresses count toward a class while under 4 are in use, and then their protocols, so that no filter loses a provider. | Yes: [whole addresses always count](bug-class-hides-protocol.md). |
| [splitting-the-leader](splitting-the-leader.md) | 174 methods became eleven parts and 41 methods. Backward references fell from 187 of 341 to 16 of 163, and 365 simulated worlds send the same bytes. | |
| [splitting-the-replica](splitting-the-replica.md) | `Replica` went from 138 methods to 37, and backward references from 112 to 2, with every simulated message unchanged. | |
| [splitting-the-follower](splitting-the-follower.md) | 181 methods on 91 shared fields became 19 packages that keep their own state. Traces of 3.9 million steps, queries and requests are unchanged. | |
| [one-operator-command](one-operator-command.md) | One type and one table declare every operator command, with their bytes unchanged. Code and manual use the same words. | |
| [pebble-on-a-failing-disk](pebble-on-a-failing-disk.md) | After a lack of space in any call, all unsynced bytes are written again. About 1,300 power cuts without Pebble's log found one missing sync of a folder. | |
| [order-of-restores](order-of-restores.md) | Each takeover of the archive records its ancestors, and one function says which writer gives way. | |
| [archive-deletions](archive-deletions.md) | Every deletion from the archive, and its proof. Only a listing shows that an object is absent. | |
| [saved-filter](saved-filter.md) | The saved filter names the files whose keys it has, so a stale one costs only time. A restart takes seconds. | |
| [copy-by-files](copy-by-files.md) | A member copies a checkpoint's files, 12 times as fast as rows. That was 45% of the disk's speed, on three shared cores. | |
| [reading-ahead-of-the-applier](reading-ahead-of-the-applier.md) | Reading a batch's old rows at once saves the applier two fifths of its time on a slow disk. One applier stays short of 10,000 a second. | |
| [leads-about-members](leads-about-members.md) | Leads about the catalog's members that ended without a fix. | |
| [witnesses-after-a-power-cut](witnesses-after-a-power-cut.md) | No worker vouches for the log. A small cluster that loses a node in a power cut waits for `catalog trust`, unless it has an archive. | |

## Privacy and formats

| Entry | Decision and outcome | Superseded |
|---|---|---|
| [prefixes](prefixes.md) | A lookup hides among 16 candidates. A server that knows popularity guesses 43% right, and 35% at 256, for 16 times the cost. | |
| [compact-format](compact-format.md) | A value is a masked secret with no tag: 16 bytes against 90, and sealed in 249 ns against 1,146. | |
| [nonce](nonce.md) | The nonce is a keyed hash of provider and context, stored once. It takes no byte of an entry, where go-libipni's takes 12. | |
| [oblivious-http](oblivious-http.md) | The key comes from the node credential and a salt in the shard map. The relay serves the pin, and all copies expire together, within 3 s. | Partly: no reader halves a bucket any more, see [bounded-buckets](bounded-buckets.md). |
| [privacy-lab](privacy-lab.md) | Measured on real traffic: through a relay, sessions of five are named 2% of the time. Unpadded that is 84%, and linked 99%. | |
| [held-providers](held-providers.md) | Apps hold the providers' records, and say only whether their copy is seconds or minutes old. A real answer went from 14.7 kB to 7.1, and a node's time for an app fell by a sixth. | |
| [shared-records](shared-records.md) | The relay fetches signed records once, and tells all its gateways at the same instant whether to use them. Twelve attacks, and what stops each. | |
| [x25519-in-lanes](x25519-in-lanes.md) | Eight key exchanges at once with AVX-512 IFMA, and four with AVX2, from a generator that proves the limbs' bounds. Each takes a fifth to a third of the time. `crypto/ecdh` alone was no fallback for x86. | |
| [relayed-messages](relayed-messages.md) | Fronts and the relay send in fewer messages, and wake less. The relay costs a third less. Six cores held 60,000 gateways' lookups a second, and apps' tail grew until their parts were shortened. A relay can tell a lookup's group. | |
| [sealed-streams](sealed-streams.md) | Sealed lookups travel on shared streams, and answers name records for a span of versions. A gateway's lookup went from 18 kB to 2.3, a front's CPU halved, and the relay's fell fourfold. | |
| [padding](padding.md) | Each front chooses the padding from 1,024 random buckets. With half of the hashes in uploads, a fixed 2 KiB would give the relay over half a point in one index of two. | |
| [relay-leaks](relay-leaks.md) | Leaks through replays, metrics, a reader's speed and resending were closed. A lookup's 51 copies became one. | |
| [relayed-cost](relayed-cost.md) | HTTP/1.1 from the relay, CIRCL's X25519 and one write took a front from about 300 µs a lookup to 210. The target was 200 for everything. | Partly: the servers of the front and the relay, by [one-server](one-server.md); the cryptography, by [x25519-in-lanes](x25519-in-lanes.md). |
| [removed-metadata](removed-metadata.md) | A stock reader's lookup keeps chain order although `/metadata` answers for a removed context. One stale case was fixed. | Partly, by [tombstones](tombstones.md) |
| [tombstones](tombstones.md) | A removal leaves its metadata in the log for 70 s, so restarts and moves cannot lose it. Tombstones filled full disks, and a bound on them made removals wait, so nodes still use their memory while a group is nearly full. | |
| [repeated-posts](repeated-posts.md) | A relayed reader's retries showed the index which lookups were its own. The relay now makes them, and drops the reader's copies. | |
| [gateway-with-a-copy](gateway-with-a-copy.md) | A gateway's list of providers replaces the index's addresses, and a copy's layout says what it is. On one core the p99 is 6.4 ms, against a target of 2. | |
| [local-copy](local-copy.md) | An exporter writes signed, numbered files, and a copy applies them to the nodes' store with a writer of its own. A base leaves takedowns out, and the copy fetches those slots again if they are undone. | |

## Operations

| Entry | Decision and outcome | Superseded |
|---|---|---|
| [takedowns](takedowns.md) | A denial is an entry without a value, which masks its key. A million of them cost a lookup nothing that we could measure. | |
| [truthful-status](truthful-status.md) | Status names dead fronts, outgrown pins, and a slow machine with its cause, the last within 10 s. | |
| [naming-waits](naming-waits.md) | Status waits for fresh reports (270 ms, from 13), and a node times its own disk, which was right in all of 400 seeds. | |
| [operators-word](operators-word.md) | Four things that used to succeed unasked now need a word: a repeated flag, a chain for a second index, a shared zone, and a restore that undoes orders. | |
| [restore](restore.md) | A backup restores exactly or, with `--reindex`, only what cannot be fetched again. Nothing is answered until the operator opens the index. | Partly: later keys and policy are kept, see [operators-word](operators-word.md). |
| [witness-of-orders](witness-of-orders.md) | Workers keep a note of the last order, so a restore that lacks it stays closed. An order takes up to half a second longer. | |
| [dead-ends](dead-ends.md) | A round waits only for groups that own slots, and a move can be cancelled until its hand-over is published. | |
| [moving-in](moving-in.md) | `provider import` takes over another indexer's providers and blocks, and says when readers may come. 420 providers took 7 s. | |
| [balancers](balancers.md) | nginx and HAProxy must repeat failed requests. With a bare `proxy_pass`, a rolling restart failed 39% of lookups. Streams must be counted apart, or a slow front gets every request. | |
| [first-use](first-use.md) | Following the docs found two faults. `publish` now signs with a nonce, and a publisher gets longer than 10 s for a block. | Partly: the growing wait, by [untidy-publishers](untidy-publishers.md). |
| [short-publish-runs](short-publish-runs.md) | A process that finds over 4 MiB in the last pack starts a new one, so that a run's work does not grow with its folder. 7,000 runs went from 701 s to 155. | |
| [overridden-replacements](overridden-replacements.md) | A replacement removes an earlier one only on the index's final word, and sends its first stage again if that needs the room. | |
| [serving-and-signing](serving-and-signing.md) | Serving a provider's advertisements and signing them are two permissions. An import gives the second only if the chain shows it. | |
| [staged-replacement](staged-replacement.md) | `publish --replace` has three stages, which any run reads from the chain and continues. | |
| [forced-open](forced-open.md) | `catalog open --force` leaves out providers whose chains are short, until they catch up or the operator names them. | |
| [order-after-a-restore](order-after-a-restore.md) | After a restore, a chain that has not come through its provider's latest advertisement waits for the operator. Six guesses at the order are deleted. | |
| [archive](archive.md) | An archive that nothing is published without: formats, keys, fencing, the three restores, and why a folder does not use gocloud.dev. | |
| [testing-the-archive](testing-the-archive.md) | What trying to break the archive found, and what held. | |
| [bug-archive-forks-and-lost-ends](bug-archive-forks-and-lost-ends.md) | Copied members could end the real archive, and a restore could miss a lost end or take an acknowledgement back. | |
| [testing-relays-and-restores](testing-relays-and-restores.md) | What trying to break sealed streams, `restore --until`, rollback detection and swaps found, and what held. | |
| [going-back-in-time](going-back-in-time.md) | `restore --until` writes a new archive for a separate cluster, and keeps later takedowns. | |
| [replacing-credentials](replacing-credentials.md) | Each connection uses the newest set that both ends trust, so two rolling restarts replace the credentials, and pins outlast them. | |
| [rolling-upgrades](rolling-upgrades.md) | The cluster version is the version of the rules, and rises once every process reports the new program. Until then old workers follow all chains, and any process can go back. | |
| [silent-name-servers](silent-name-servers.md) | A look-up outlives its dial, and its answer serves later ones. Longer limits would not have done. | |
| [capacity](capacity.md) | Shares follow the disks' sizes, and a change that would not fit is refused. Twelve nodes gave way to three with no refusal. | |
| [gate](gate.md) | `can-stop` asks what remains of each team. A stopped process stays expected, and a server learns from its health checks how long to fail `/ready`. | |
| [settings](settings.md) | A file or a variable becomes a flag, with its text unchanged, and what must be the same everywhere is a row of the ledger. One start of a node in eight touched 768 MiB. | |
| [helm-chart](helm-chart.md) | One StatefulSet for each role, whose pods read their zone and wait out DNS before they are ready. A test plays the kubelet under a real control plane. | |

## Lab and measurements

A run's figures are those of the commit that it names. [Performance](../docs/performance.md) and [scale](../docs/scale.md) have today's.

| Entry | Decision and outcome | Superseded |
|---|---|---|
| [checker](checker.md) | Ranges of hashes, and one stage for each provider, check every answer without clocks, in about 400 ns. | |
| [simulation](simulation.md) | State machines on one goroutine, checked against the true position. It found 13 faults, and no wrong answer. | |
| [read-path-scenarios](read-path-scenarios.md) | The real queue and router run against modelled cores, disks and links. With slow disks, timely answers went from 0.66 of their rate to 0.93. | |
| [faults](faults.md) | Proxies cut the network between real processes, without root. One of four planted bugs was missed, and got a scenario of its own. On cold nodes and a busy machine, `group-minority` and `crowded-hash` each failed once. | |
| [starved-scenarios](starved-scenarios.md) | A scenario's clock slows by what other programs take, tenfold at most, and its limits stay. | Partly: the gate's floor of 256 lookups, by [one-queue](one-queue.md); probes, by [the-tail](the-tail.md). |
| [unreliable-tests](unreliable-tests.md) | About 50 tests moved to a simulated clock and a network in memory. The failure that began it was the product's. | |
| [parallel-ci](parallel-ci.md) | CI runs its steps side by side. Tests that start clusters get four cores each, and simulations and linters run at idle priority. | |
| [standard-workload](standard-workload.md) | A million contexts, 32 gateways and 10,000 apps, over TLS. 92966d8 held 17,900 a second per core, where the easier workload gave 58,000. | |
| [lab-at-full-size](lab-at-full-size.md) | The lab's own collector stalled runs for 100 to 250 ms, and its cold cache was 68% warm. | Partly: the collector, by [lab-collections](lab-collections.md); the cold cache, by [cold-benchmarks](cold-benchmarks.md). |
| [lab-collections](lab-collections.md) | The lab keeps its world where the collector does not look. A stand-in reader's worst second went from 55 ms or more to under 5. | |
| [steady-measurements](steady-measurements.md) | A search reports CPU at fixed rates, and names the cause of each slow second from outside the servers. | |
| [void-steps](void-steps.md) | A step that the generator or the host spoiled is void, and a failure must repeat to end a search. With a stall in a tenth of the steps, 5 modelled searches of 2,000 lose a fifth, where 204 did. | |
| [generator-cost](generator-cost.md) | The generator takes 25 µs for a lookup of the mix, and held 500,000 a second on 14 cores, with no room to spare. | |
| [real-records](real-records.md) | With records of real sizes an app's lookup takes 14.7 kB, where the usual workload shows 7.5. | |
| [big-catalog](big-catalog.md) | Real uploads among seeded copies of their rows. Tables of up to 80 million contexts have figures. | |
| [uploads-in-the-lab](uploads-in-the-lab.md) | An upload follows from its place in its chain, so the lab makes 20 million in under 1 GiB. | |
| [failure-benchmarks](failure-benchmarks.md) | Proxies set zones apart, and lookups time the changes beside a weak group. | |
| [cold-benchmarks](cold-benchmarks.md) | Old and new builds get the same cache, a seventh of their data. 1f2b03a held 2,970 cold lookups a second per core in a quick run, at 1.28 reads each. | |
| [site](site.md) | A run on many machines is the same command on each, and says what should run. It was rehearsed with 23 hosts on one machine. | |
| [baseline](baseline.md) | The first build, 5dacc4b, and the peer, and what measuring them taught. 745f9ff held 16 times the first build's lookups, and ingested for an eighth of its CPU. | |
| [first-benchmarks](first-benchmarks.md) | Every run behind the figures of 92966d8: 58,086 lookups a second per core, 60 times the peer's, with four clients and 750 contexts. | The workload, by [standard-workload](standard-workload.md); the figures, by [final-figures](final-figures.md). |
| [read-path-figures](read-path-figures.md) | The runs of 8a4ae43: 57,132 lookups a second per core from gateways, and 3,506 from apps. | By [final-figures](final-figures.md). |
| [final-figures](final-figures.md) | The runs of c754e27, behind the figures of 1f2b03a: 91,719 a second per core from gateways, and 8,906 from apps. | By [second-figures](second-figures.md), which measures the rebuilt read path on a smaller index. |
| [second-figures](second-figures.md) | Every run behind the figures of 9a84e7c, in turn with 1f2b03a: 7,054 cold lookups a second per core against 2,245. Apps fell from 8,522 to 7,143. | Mostly, by [third-figures](third-figures.md). |
| [third-figures](third-figures.md) | Every run behind the figures of def3fb5: 8,664 cold lookups a second per core against 1f2b03a's 2,093, and 14,816 with nice 10. Its events ran at a quarter of the size. | Partly, by [fourth-figures](fourth-figures.md). |
| [fourth-figures](fourth-figures.md) | The runs since f9691e9. Most at the standard size were lost to a crowded machine. | Its 1,100 for relayed lookups was the generator's limit: see [void-steps](void-steps.md). |
| [cost-of-fixes](cost-of-fixes.md) | In turn with 202b94c, cached lookups are as fast. Cold ones and ingestion may cost a tenth more, within the noise. | |
| [first-scale-runs](first-scale-runs.md) | 92966d8 served 250,000 lookups a second from 2 billion hashes on 72 machines, at a p99 of 25 to 30 ms. 249 held 44% of what 12 did, for each node. | By [real-readers-at-scale](real-readers-at-scale.md), which has harder readers. |
| [real-readers-at-scale](real-readers-at-scale.md) | With gateways, apps and fronts on 72 machines, 250,000 lookups a second missed 40 ms: p99 was 45 to 86. Packets were what was scarce. | The read path that it measures was replaced, see [one-hop](one-hop.md). |
| [one-hop-at-scale](one-hop-at-scale.md) | On a small cold index, p99 was 13 ms on 12 nodes for ten minutes with faults, and 19 ms on 249 at 250,000 lookups a second, with 6% of the records lost. | By [thousand-machines](thousand-machines.md), on 2 billion hashes. |
| [thousand-machines](thousand-machines.md) | On 2 billion hashes at 250,000 lookups a second, no answer was wrong, and p99 was 28 ms on 249 nodes and 74 on 909. Neither held every window, mostly for a few starved gateways and fronts. | |
| [machines-with-a-control](machines-with-a-control.md) | On 249 machines p99 was 24 ms, and a bare program's beside it 21, so the tail is the hosts'. A hot key needed its requests 12 ms apart. | |
| [where-the-time-goes](where-the-time-goes.md) | At full size a node costs 1.2 times a bare program, since both pay for messages. More load and a hot key fill machines with packets, so each sender keeps a hot key at one replica. | |
| [upgrade-on-machines](upgrade-on-machines.md) | A rolling upgrade from ab2859b0 under 250,000 lookups a second, on 24 nodes of four cores. | |
| [figures-from-the-manual](figures-from-the-manual.md) | Measurements that were cut from the manual, as they were published: the gateway, ingestion, the store, faults, and separate machines before one hop. | |
| [rules-from-the-manual](rules-from-the-manual.md) | The finer rules and bounds of rounds, leases, pairs, ingestion and the lab, which left the manual when it was cut to 24,000 words. | By [a-newcomers-walk](a-newcomers-walk.md). |
| [a-newcomers-walk](a-newcomers-walk.md) | A model that knew nothing else followed the manual, and was stopped or misled in ten places. Ten pages were rewritten in plain words, a quarter longer. Identifiers keep their names. | |
| [a-second-walk](a-second-walk.md) | The rewritten manual was followed again, through every kind of restore. All of it worked. Eleven messages misled, and were mended. | |
| [cost-of-the-fixes](cost-of-the-fixes.md) | Since 949f21bb, a relayed gateway's default rate has fallen by a third. Cold lookups and uploads vary too much to show a cost. | |
| [cost-of-rules-seven](cost-of-rules-seven.md) | No cost shows in `uploads` or `lookup-cold`, in runs that the host made too noisy to show a tenth. | |

## Checks

| Entry | Decision and outcome | Superseded |
|---|---|---|
| [machines](machines.md) | Power cuts, partitions, clock jumps and slow disks on eleven machines: none of 800,000 answers was wrong. | |
| [independent-check](independent-check.md) | Two harnesses that share no code with the lab. The first found seven faults, and the second that a frozen front stopped a relay. | |
| [read-path-check](read-path-check.md) | Bad neighbours caused no wrong answer, but failed up to 89% of honest lookups. A pacer for heavy addresses cured most of that. | Partly: its cures, by [one-queue](one-queue.md) and [one-server](one-server.md). |
| [leases-and-passing-check](leases-and-passing-check.md) | Peer leases, pairs, passing and the fast scan gave no wrong answer. Two faults of the product were mended, and one of a scenario. | Partly: passing and the event loops are gone, see [one-hop](one-hop.md) and [one-queue](one-queue.md). |
| [wrong-answers-check](wrong-answers-check.md) | The second check found eight faults, among them a removal that a fork lost. | Partly: what it left open, by [forks](forks.md), [address-classes](address-classes.md) and [bounded-buckets](bounded-buckets.md). |
| [wrong-answers-third-check](wrong-answers-third-check.md) | A million aimed keys are feasible, so the catalog samples live entries. Two more faults of forks took up to 2,858 runs to find. | Partly: the sample's rate and limit, by [bounded-buckets](bounded-buckets.md). |
| [wrong-answers-fourth-check](wrong-answers-fourth-check.md) | Every earlier input passed, and others of their kinds found seven faults. It also judges the tests that changed with the read path. | |
| [loose-ends](loose-ends.md) | The URLs of two indexes are an error, and three more kinds of address cannot mislead Helia. Two loosened tests were mended. Both upgrades kept every hash, and an import from a real storetheindex did too. | |
| [planted-faults](planted-faults.md) | 22 planted faults showed which tests could not fail. With every read refused, 18 of the simulation's 55 had passed. | |
| [ledger-tapes](ledger-tapes.md) | Two builds of the ledger play the same recorded and generated inputs, and compare outcomes, writes and replies. Rules 6 are a frozen copy. | |
| [ledger-split](ledger-split.md) | The ledger is 21 packages that depend in one direction, and each field of a row has one writer. No outcome changed, and the code grew by 9%. | |
| [compact-rows](compact-rows.md) | A context takes 240 bytes on disk, against 354. An advertisement's key is a salted hash of 96 bits, and one background pass migrates old rows. | |
| [deletion-queue](deletion-queue.md) | A context leads to its rows, and its removal queues them. The sweep no longer reads advertisements, samples or contexts. | |
| [applier-cost](applier-cost.md) | An upload costs the applier mostly in its table. It now allocates less and keeps recent rows in memory, but a gain in time is not shown. | |
| [one-queue-check](one-queue-check.md) | The rebuilt read path under faults, cold: no wrong answer in over 4 million lookups. It found four faults. | Partly: the one that it left open, by [election-reserve](election-reserve.md). |
| [fifth-check](fifth-check.md) | Takedowns under faults, power cuts on one machine, and upgrades under load: no wrong answer, loss or leak. One refusal had the wrong status. | |
| [checking-restores-and-small-contexts](checking-restores-and-small-contexts.md) | Restores, degraded groups, small contexts and relays under faults: no wrong answer or loss. A flipped bit on a worker held up all changes. | |
| [upgrading-loaded-clusters](upgrading-loaded-clusters.md) | Clusters of all four releases, in both formats, kept every hash through the upgrade, the conversion to small contexts, crashes and a restore. Old and new readers agreed with a model. | |
| [fault-runs-again](fault-runs-again.md) | All 81 of the lab's scenarios passed on their first run, cold. Two earlier failures did not repeat, and have no known cause. | |
| [garbled-answers](garbled-answers.md) | Two labs on one sound index can give the garbled answers that one discarded run had. | |
| [hostile-input-runs](hostile-input-runs.md) | The guards held under a limit of 1 GiB, and a minute of fuzzing for each parser found nothing. | |
| [stated-limits](stated-limits.md) | Why each exception to the promises stays. A node that is paused with its clocks can be mended only by a question for each lookup. | |
| [open-leads](open-leads.md) | Suspicions that no test shows yet, and ideas for speed. | |
| [testing-the-rebuild](testing-the-rebuild.md) | Resets are tested at every moment, against a model without exceptions. Aimed cases and upgrades found 17 bugs, and random chains none. | Partly: a departed mirror's stretch, by [rebuilds-with-mirrors](rebuilds-with-mirrors.md). |
| [testing-small-contexts](testing-small-contexts.md) | Reading found four bugs, two of which lost entries in a refill from the archive. Random runs found none. | |
| [counting-copies](counting-copies.md) | The simulation requires two disks from which the log can rebuild each slot. It catches publishing on one node's word. | |
| [bug-rollback-goes-unnoticed](bug-rollback-goes-unnoticed.md) | Nodes that were down agreed with a rolled-back catalog, and a rollback or an old backup forgot a panel. Both now reach disks that a later leader must hear. | Partly, by [witnesses-after-a-power-cut](witnesses-after-a-power-cut.md). |
| [degraded-groups](degraded-groups.md) | Rounds go on without a group's majority. The log is kept for it, and acknowledgements wait only while no node serves it. | |
| [six-seeds](six-seeds.md) | In six seeds of the simulation, a fault caught a round that had put all 24 keys in doubt. No answer was wrong, and nothing was changed. | |
| [gaps-in-testing](gaps-in-testing.md) | Five fixes got tests, and the rig now catches overrides that are dropped during a copy. | |
| [stricter-generator](stricter-generator.md) | The chain generator excuses less, and found a false doubt about the order of mirrors. | |
| [nodes-leads-and-limits](nodes-leads-and-limits.md) | Leads about nodes, and tests whose limits were restored. | |

## Bugs

Each entry says who found the bug, how it showed, its cause, the fix and its test. [The known issues](../README.md#known-issues) are those that remain.

| Entry | Bug |
|---|---|
| [acknowledged-reads-in-progress](bug-acknowledged-reads-in-progress.md) | Acknowledged advertisements read `in-progress` again. |
| [add-stops-half-full-group](bug-add-stops-half-full-group.md) | `group add` stopped all additions if two nodes of a group were full. |
| [add-waits-for-the-index](bug-add-waits-for-the-index.md) | `Add` waited for the index, and past its deadline. |
| [addresses-end-search](bug-addresses-end-search.md) | Some addresses kept Helia or Kubo from a provider that had the content. |
| [after-the-conversion](bug-after-the-conversion.md) | An upgrade left a denial unsent, and restores mishandled the rebuilds that it starts. |
| [aged-block-vouches-for-server](bug-aged-block-vouches-for-server.md) | Under `skip-missing`, a cache that ignores queries vouched for a misrouted server. |
| [aged-head-opens-reindex](bug-aged-head-opens-reindex.md) | A reindex opened at a cached head that showed its age. |
| [allow-of-content-never-denied](bug-allow-of-content-never-denied.md) | `content allow` of a CID that was never denied exited with 0. |
| [allow-rereads-everything](bug-allow-rereads-everything.md) | Widening the policy for one provider read a whole chain anew. |
| [announce-sets-status](bug-announce-sets-status.md) | A stranger's announce changed the status of another's advertisement. |
| [another-index](bug-another-index.md) | Readers took answers from another index. |
| [archive-log-omits-deletions](bug-archive-log-omits-deletions.md) | `archive log` had no line for a provider that was deleted or hidden for silence. |
| [archive-restore-erases-worker-note](bug-archive-restore-erases-worker-note.md) | A restore from the archive erased a worker's note of a lost takedown. |
| [attach-fails-while-it-succeeds](bug-attach-fails-while-it-succeeds.md) | `archive attach` exited with 2 while its copy was being made. |
| [attach-hides-the-old-backup](bug-attach-hides-the-old-backup.md) | Attaching an archive again hid its old backup before there was a new one. |
| [attach-stays-with-bad-leader](bug-attach-stays-with-bad-leader.md) | During an attach, a leader that alone could not use the archive did not hand over. |
| [avoided-relay-is-never-probed](bug-avoided-relay-is-never-probed.md) | A reader could leave a relay for good. |
| [backlog-eats-reserve](bug-backlog-eats-reserve.md) | Advertisements that waited used up a full group's reserve before `group add` could relieve it. |
| [backup-drops-error](bug-backup-drops-error.md) | A backup could take a refusal for its last page. |
| [backup-replaced](bug-backup-replaced.md) | A backup of another or an older catalog replaced the only good one. |
| [bare-line-feed](bug-bare-line-feed.md) | A bare line feed could frame a request. |
| [binary-context-misleads-stock-reader](bug-binary-context-misleads-stock-reader.md) | go-libipni's reader listed the wrong extended providers. |
| [blocked-log](bug-blocked-log.md) | A log that was not read stopped a worker, a node or an election. |
| [branch-cannot-be-restored](bug-branch-cannot-be-restored.md) | An index made by `--until` could not always be restored itself. |
| [branch-reindex-awaits-originals-publisher](bug-branch-reindex-awaits-originals-publisher.md) | The reindex of an index made by `--until` can wait for a publisher that only the original had, until `catalog open --force`. |
| [busy-chain-outruns-list](bug-busy-chain-outruns-list.md) | After a late permission, a busy provider never started. |
| [busy-context-starves-replacement](bug-busy-context-starves-replacement.md) | A replacement never ended while its context was being added to. |
| [busy-gossip-drops-announces](bug-busy-gossip-drops-announces.md) | One publisher's gossip made workers drop the announces of others. |
| [busy-mirror-starves-rebuild](bug-busy-mirror-starves-rebuild.md) | A rebuild never ended while two publishers kept advertising. |
| [busy-reader-downs-haproxy](bug-busy-reader-downs-haproxy.md) | One busy reader made the supplied HAProxy refuse everyone. |
| [busy-replacement-starves-others](bug-busy-replacement-starves-others.md) | A context that was replaced all the time kept `Run` from all other replacements. |
| [busy-restored-service-drops-upload](bug-busy-restored-service-drops-upload.md) | A busy restored service removed an upload that its folder lacked. |
| [busy-service-gives-other-index-the-chain](bug-busy-service-gives-other-index-the-chain.md) | A busy service gave its chain to another index at the same URL. |
| [cache-hides-misrouted-server](bug-cache-hides-misrouted-server.md) | Behind a cache, `skip-missing` dropped a backlog while the server answered 404 to everything. |
| [cache-ignores-queries](bug-cache-ignores-queries.md) | A cache that ignores queries let a reindex open at an old head. |
| [cached-head-undoes-removal](bug-cached-head-undoes-removal.md) | A cached head made a reindex or a rebuild undo changes. |
| [cancel-deletes-moved-copy](bug-cancel-deletes-moved-copy.md) | A cancel had a move's target delete the only copies. |
| [cancelled-mend-deletes-last-copy](bug-cancelled-mend-deletes-last-copy.md) | A node deleted its group's last copy by a map that had been cancelled. |
| [car-ends](bug-car-ends.md) | `publish` took a part of a CAR stream for the whole. |
| [catalog-learns-crowded-bucket](bug-catalog-learns-crowded-bucket.md) | The catalog learnt that a crowded bucket had been asked for. |
| [chains-await-each-other](bug-chains-await-each-other.md) | Chains that were read anew waited for each other, or for an empty one, for good. |
| [change-counts-the-dead](bug-change-counts-the-dead.md) | A change of members could leave no working majority. |
| [check-outlasts-memory](bug-check-outlasts-memory.md) | `publish` called applied removals skipped. |
| [checker-blind-spots](bug-checker-blind-spots.md) | The lab's checker passed three kinds of wrong answer. |
| [class-hides-protocol](bug-class-hides-protocol.md) | A default answer lost a protocol or a host that only an old context had. |
| [client-forgets-members](bug-client-forgets-members.md) | Workers never learnt of new members. |
| [clients-stay-on-dead-fronts](bug-clients-stay-on-dead-fronts.md) | Clients spent all their tries on dead fronts, again and again. |
| [command-serves-others-replacements](bug-command-serves-others-replacements.md) | Beside a busy service, `publish` timed out although its content was listed. |
| [command-waits-for-hot-context](bug-command-waits-for-hot-context.md) | `publish` times out beside a context that is replaced all the time. |
| [conversion-misses-crowded-bucket](bug-conversion-misses-crowded-bucket.md) | A conversion to small contexts could grow a crowded bucket to 80 MB. |
| [copy-lacks-parts](bug-copy-lacks-parts.md) | A copy that lacked parts replaced the only sound one. |
| [copy-of-records-fails-lookups](bug-copy-of-records-fails-lookups.md) | A gateway's copy of the records failed where having none worked. |
| [crash-loses-note-of-removal](bug-crash-loses-note-of-removal.md) | A worker's crash lost the note of an acknowledged removal. |
| [crowding-counts-removed](bug-crowding-counts-removed.md) | The crowding quota counted removed entries, and stopped honest providers. |
| [crowding-counts-repeats](bug-crowding-counts-repeats.md) | Repeats used up the crowding quota. |
| [cut-server-empties-stock-answers](bug-cut-server-empties-stock-answers.md) | IPNI's own reader said "nobody" when its server was cut off for seconds. |
| [cut-worker-refuses-stock-reader](bug-cut-worker-refuses-stock-reader.md) | One of two workers lost its outgoing HTTP, and go-libipni's reader was refused everywhere. |
| [damaged-copy-has-no-fallback](bug-damaged-copy-has-no-fallback.md) | One damaged part blocked a restore, although an older copy was sound. |
| [damaged-log-stays](bug-damaged-log-stays.md) | While a group was degraded, a damaged segment could not be mended. |
| [damaged-pack-drops-changes](bug-damaged-pack-drops-changes.md) | Damage to a publisher's folder silently dropped confirmed changes. |
| [dead-disk-never-replaced](bug-dead-disk-never-replaced.md) | A node with a dead or hung disk was never replaced, and a spare without a store took a place. |
| [dead-group-empties-stock-answers](bug-dead-group-empties-stock-answers.md) | With one group down, go-libipni's reader said "nobody" for other groups' content. |
| [dead-group-keeps-others-damaged](bug-dead-group-keeps-others-damaged.md) | While one group was down, no front or other node replaced a store that did not open. |
| [dead-group-storms-nginx](bug-dead-group-storms-nginx.md) | Behind the supplied nginx, one dead group slows the lookups of the others. |
| [deaf-leader](bug-deaf-leader.md) | A leader that could not hear put off the election for up to 2 s. |
| [declined-beside-backlog](bug-declined-beside-backlog.md) | A head that extends the chain was never followed after a mirror had applied the backlog. |
| [deleted-provider-cannot-return](bug-deleted-provider-cannot-return.md) | `publish` took an index that had deleted it for another index. |
| [denied-provider-shows-old-metadata](bug-denied-provider-shows-old-metadata.md) | After a denial, `/metadata` gave metadata that had been replaced. |
| [deny-during-reindex](bug-deny-during-reindex.md) | A provider that was denied during a reindex came back with removed content. |
| [denylist-wrong-content](bug-denylist-wrong-content.md) | Denylists took down the wrong content. |
| [detached-archive-vouches-for-survivor](bug-detached-archive-vouches-for-survivor.md) | An archive that was marked as detached vouched for a stale catalog. |
| [diluted-sample](bug-diluted-sample.md) | A run of repeats was judged new by a sample that read nothing. |
| [disk-errors-classified-apart](bug-disk-errors-classified-apart.md) | Three functions disagreed on what a disk's error shows. |
| [doubt-outlasts-one-fault](bug-doubt-outlasts-one-fault.md) | One fault could keep changing answers in doubt for over a second. |
| [drain-ends-pair](bug-drain-ends-pair.md) | A drain ended its group's pair. |
| [drained-group-stalls-metadata](bug-drained-group-stalls-metadata.md) | `/metadata` gives no answer for unknown contexts if a drained group is stopped at once. |
| [drill-blocks-real-restore](bug-drill-blocks-real-restore.md) | After a drill, a sound archive was refused. |
| [dropped-rows](bug-dropped-rows.md) | Lists lost rows without a word. |
| [election-restarts-table-copy](bug-election-restarts-table-copy.md) | Writing the table's copy to the archive starts again at each election. |
| [elections-restart-reading](bug-elections-restart-reading.md) | Frequent elections kept a large copy from ever counting. |
| [elections-restart-wait](bug-elections-restart-wait.md) | Each election started the wait of 40 s for dead processes again. |
| [empty-folders-answer-nobody](bug-empty-folders-answer-nobody.md) | A restart on empty folders founded a new index that said nobody has anything. |
| [empty-lines-escape-header-limit](bug-empty-lines-escape-header-limit.md) | Empty lines before a request escaped the limits on headers. |
| [empty-member-ends-terms](bug-empty-member-ends-terms.md) | Lookups stop 35 s after the leader is lost if a majority of the members runs only with an empty one. |
| [empty-override](bug-empty-override.md) | An `Override` without providers did not hide the provider's extended providers. |
| [empty-spare-counted](bug-empty-spare-counted.md) | An empty spare counted as a complete node. |
| [endless-peer-leases](bug-endless-peer-leases.md) | A pair or group that was cut off answered from the past without end. |
| [extended-metadata](bug-extended-metadata.md) | An extended provider without metadata was not read as the IPNI specification says. |
| [failed-add-is-published](bug-failed-add-is-published.md) | An `Add` that failed was published all the same. |
| [failed-rename](bug-failed-rename.md) | Each failed rename left a whole flush on the disk. |
| [failed-sync-outlives-restart](bug-failed-sync-outlives-restart.md) | After a failed sync and a restart, a power cut took all that was confirmed since. |
| [failing-query-blocks-open](bug-failing-query-blocks-open.md) | A server that fails every query kept a reindexed cluster closed. |
| [fallback-success-becomes-502](bug-fallback-success-becomes-502.md) | The gateway reported a published IPNS record as a failure. |
| [false-success](bug-false-success.md) | Five commands exited with 0 without doing what they said. |
| [fetch-budget](bug-fetch-budget.md) | One chain could take gigabytes of a worker's memory. |
| [firewall-silence](bug-firewall-silence.md) | The workers' own firewall got healthy providers hidden and deleted. |
| [first-backup-undoes-removal](bug-first-backup-undoes-removal.md) | Restoring a publisher's first backup undid a removal. |
| [first-key-unsalted](bug-first-key-unsalted.md) | The first key of Oblivious HTTP could never be forgotten. |
| [first-leader-founds-bare-mount](bug-first-leader-founds-bare-mount.md) | The leader at an attach could found the archive in a bare mount point. |
| [first-relay-calls-entries-missing](bug-first-relay-calls-entries-missing.md) | A relay that came first could have a provider's entries skipped. |
| [first-release-reset-blocks-open](bug-first-release-reset-blocks-open.md) | A reset by release 92966d8 made every later `catalog open` refuse. |
| [flood-fills-the-disk-ahead-of-others](bug-flood-fills-the-disk-ahead-of-others.md) | A flood's first reads got other readers refused. |
| [flood-through-front](bug-flood-through-front.md) | One address that flooded a front got others' lookups refused. |
| [forced-open-erases-noted-removal](bug-forced-open-erases-noted-removal.md) | After `catalog open --force` has left a provider out, a second reindex from the same backup can list its removed content. |
| [forced-open-trusts-lagging-mirror](bug-forced-open-trusts-lagging-mirror.md) | A lagging mirror let a forced opening show removed content. |
| [foreign-blocks](bug-foreign-blocks.md) | Blocks of another node's file passed their checksums, and read as absence. |
| [foreign-member](bug-foreign-member.md) | A member of another catalog could be added, win an election and overwrite the others' tables. |
| [forgotten-removal-shows-old-metadata](bug-forgotten-removal-shows-old-metadata.md) | After a rebuild and 32 MiB of removals within 70 s, `/metadata` can give a removed context's earlier metadata. |
| [fork-erases-the-noted-removal](bug-fork-erases-the-noted-removal.md) | A fork after the backup hid a removal from a reindex. |
| [fork-in-long-outage](bug-fork-in-long-outage.md) | In a provider's outage, a stranger could remove its content by replaying an earlier chain. |
| [fork-in-short-outage](bug-fork-in-short-outage.md) | A short outage of home let another address replace the chain. |
| [former-members-renew-terms](bug-former-members-renew-terms.md) | A majority of a former list of members renewed cut-off nodes' terms without end. |
| [front-and-dead-node](bug-front-and-dead-node.md) | A client of a front and a dead node got errors in place of "nobody has it". |
| [front-cut-from-one-group](bug-front-cut-from-one-group.md) | A front that was cut off from one group kept its readers. |
| [front-ready-while-useless](bug-front-ready-while-useless.md) | A front stayed ready with old keys, an old map, or no way to any node. |
| [frozen-relays-outlast-lookup](bug-frozen-relays-outlast-lookup.md) | Two frozen relays of three failed a lookup. |
| [frozen-worker-disk](bug-frozen-worker-disk.md) | A worker whose disk hung kept its chains, and ingested nothing. |
| [full-disk-hides-acknowledged](bug-full-disk-hides-acknowledged.md) | Nodes that could not flush acknowledged what they never stored, and lookups failed. |
| [full-group-has-no-cure](bug-full-group-has-no-cure.md) | A group with full disks could not log the very orders that would relieve it. |
| [full-group-miscounts-updates](bug-full-group-miscounts-updates.md) | While a group was full, some updates were not counted, and others many times. |
| [full-group-outruns-reserve](bug-full-group-outruns-reserve.md) | With several groups, a full one could not be relieved. |
| [full-spare-takes-the-place](bug-full-spare-takes-the-place.md) | A spare with a full disk was chosen over a sound one. |
| [full-worker-forgets-publishers](bug-full-worker-forgets-publishers.md) | A worker with a full disk acknowledged publishers that it could not note. |
| [full-worker-holds-removal-unseen](bug-full-worker-holds-removal-unseen.md) | A worker's full disk held up removals while status was Healthy. |
| [gaps-with-a-partial-mirror](bug-gaps-with-a-partial-mirror.md) | Where a mirror spoke for only some providers, a chain waited for good at a removal, or hid content for a while. |
| [gateway-cut-looks-whole](bug-gateway-cut-looks-whole.md) | A gateway's cut answer looked whole in HTTP/1.0. |
| [going-back-drops-quota-reset](bug-going-back-drops-quota-reset.md) | Going back in time dropped a reset that had lowered a quota. |
| [going-back-drops-unlist](bug-going-back-drops-unlist.md) | Going back in time dropped the command that had stopped a thief. |
| [gossip-back-off](bug-gossip-back-off.md) | Workers came back to a gossip peer up to five minutes after it did. |
| [gossip-queue-reorders](bug-gossip-queue-reorders.md) | The queue of gossiped announces could deliver the newest one early. |
| [hamt-rate-limit](bug-hamt-rate-limit.md) | A HAMT never got through a publisher's rate limit. |
| [hamt-restarts-at-each-refusal](bug-hamt-restarts-at-each-refusal.md) | A HAMT never got past a rate limit that answers 403. |
| [hand-over-holds-up-changes](bug-hand-over-holds-up-changes.md) | A hand-over whose groups had failed held up takedowns in every group. |
| [hand-over-to-lagging-member](bug-hand-over-to-lagging-member.md) | A slow leader handed over to a member that was far behind. |
| [healthy-with-dead-worker](bug-healthy-with-dead-worker.md) | Status said Healthy with a dead worker, or with one or two members. |
| [helia-hides-errors](bug-helia-hides-errors.md) | Through Helia, a failed lookup looked like content that nobody has. |
| [history-lacks-forget](bug-history-lacks-forget.md) | The history lacked `front forget`. |
| [http2-header-limits](bug-http2-header-limits.md) | HTTP/2 did not keep the stated limits on a request's header and time. |
| [huge-chain-rows](bug-huge-chain-rows.md) | A publisher could store megabytes with its chain, and the sweep then ended every member. |
| [huge-hamt-node](bug-huge-hamt-node.md) | A HAMT node far past its limit stopped its chain. |
| [hung-disk-stays-ready](bug-hung-disk-stays-ready.md) | A node whose disk hung stayed ready, and status did not name it. |
| [hung-mount-stalls-copy](bug-hung-mount-stalls-copy.md) | A mount that hung on one node stopped every copy, and status was Healthy. |
| [hung-worker-is-forgotten](bug-hung-worker-is-forgotten.md) | A hanging worker's URL was forgotten, and IPNI's own reader said "nobody". |
| [idle-connections-pin-memory](bug-idle-connections-pin-memory.md) | One reader's idle connections made others' large lookups fail. |
| [import-after-backup-is-forgotten](bug-import-after-backup-is-forgotten.md) | A reindex forgets an unfinished import that began after the backup, and opens without that content. |
| [import-after-trial-answers-nobody](bug-import-after-trial-answers-nobody.md) | An import left an empty index open if it had ever had a provider. |
| [import-answers-nobody](bug-import-answers-nobody.md) | Content that an import had not read yet looked as if nobody had it. |
| [import-reads-out-of-order](bug-import-reads-out-of-order.md) | An import read a provider's publishers out of order. |
| [import-ready-too-soon](bug-import-ready-too-soon.md) | An import said that it was ready although content was missing. |
| [inline-root-skips-dag-check](bug-inline-root-skips-dag-check.md) | A cut CAR with an inlined root was taken for whole. |
| [inlined-entries](bug-inlined-entries.md) | Content hashes that were inlined in a link reached the catalog in the clear. |
| [interrupted-restore](bug-interrupted-restore.md) | An interrupted restore ended in an empty index that was open. |
| [ipni-readers](bug-ipni-readers.md) | Readers listed an extended provider without addresses, and lost a protocol behind a bare HTTP one. |
| [kept-log-outlasts-its-group](bug-kept-log-outlasts-its-group.md) | The log kept for a degraded group stayed after its recovery, and so ingestion stayed stopped. |
| [killed-command-leaves-no-trace](bug-killed-command-leaves-no-trace.md) | A killed command's order could go unlisted, or be undone unnoticed. |
| [lab-relay-takes-node-port](bug-lab-relay-takes-node-port.md) | The lab's relay had the port of the first node that a scenario added. |
| [large-lookups-outlive-reader](bug-large-lookups-outlive-reader.md) | Large lookups that waited took memory without bound, and outlived their reader. |
| [large-slot-deadlock](bug-large-slot-deadlock.md) | Nodes waited for each other's slots for large lookups. |
| [last-advertisement-vouches](bug-last-advertisement-vouches.md) | `LastAdvertisement` seemed to vouch for advertisements that had no effect. |
| [late-chain-after-forced-open](bug-late-chain-after-forced-open.md) | After a forced opening, a late chain can lose its additions, or bring back old addresses. |
| [late-instead-of-refused](bug-late-instead-of-refused.md) | In overload, a request could outlast its reader's timeout with neither an answer nor a refusal. |
| [late-mirror-chokes-catalog](bug-late-mirror-chokes-catalog.md) | Late permission for a mirror choked every catalog member. |
| [late-mirror-leaves-a-doubt](bug-late-mirror-leaves-a-doubt.md) | A mirror that caught up after the opening kept the next reindex closed. |
| [late-pages](bug-late-pages.md) | A copy over a slow link never ended. |
| [late-permission-applies-abandoned-ad](bug-late-permission-applies-abandoned-ad.md) | A late permission applied a removal that a fork had abandoned. |
| [late-publisher-undoes-later](bug-late-publisher-undoes-later.md) | An earlier publisher that was read again late undid what a later one had done. |
| [layout-without-keys](bug-layout-without-keys.md) | A client whose first layout had no key estimate failed every lookup while one group was down. |
| [leader-cut-from-archive](bug-leader-cut-from-archive.md) | A leader that alone could not write to the archive stopped all changes. |
| [leader-cut-from-one-node](bug-leader-cut-from-one-node.md) | A leader that one needed node could not reach kept the lead. |
| [leader-that-cannot-commit-ends-outlast](bug-leader-that-cannot-commit-ends-outlast.md) | A leader that could not commit yet let the outlast period run out. |
| [leader-without-progress](bug-leader-without-progress.md) | A leader that could make no progress kept the lead. |
| [leaver-keeps-old-address](bug-leaver-keeps-old-address.md) | A replaced node with its group's last copy was of no use at a new address. |
| [legal-http-ends-connection](bug-legal-http-ends-connection.md) | Legal HTTP ended or stalled a sound connection. |
| [libp2p-move](bug-libp2p-move.md) | A libp2p publisher that moved was not followed while its old process ran. |
| [link-to-bare-mount-takes-copy](bug-link-to-bare-mount-takes-copy.md) | A copy went into a bare mount point that a top-level link led to. |
| [list-forgets-gap](bug-list-forgets-gap.md) | Moving content vanished while a list was applied. |
| [list-repeats-what-it-passed](bug-list-repeats-what-it-passed.md) | A mirror's list never skipped missing entries, and held up its provider. |
| [lists-read-wrong-part](bug-lists-read-wrong-part.md) | A title, a column named `piece_cid` or a defanged URL made a list mean other content. |
| [log-outgrows-retention](bug-log-outgrows-retention.md) | One dead member made the others' logs grow to eight times the retention. |
| [lone-relay-ends-known-mix](bug-lone-relay-ends-known-mix.md) | A reader forgot a mix of indexes when one of its two relays stopped. |
| [long-bucket-read-by-each](bug-long-bucket-read-by-each.md) | Each lookup of a long bucket that kept changing read it all, and waited for a round, in its slot. |
| [long-chain-never-checked](bug-long-chain-never-checked.md) | `publish` never finished checking a long chain at a distant index. |
| [long-ids](bug-long-ids.md) | A long CID, peer ID or address from outside took a worker's cores or memory, or stopped a chain unseen. |
| [lossy-worker-empties-stock-answers](bug-lossy-worker-empties-stock-answers.md) | While a worker lost its large packets, go-libipni's reader said "nobody". |
| [lost-newest-pack-goes-unnoticed](bug-lost-newest-pack-goes-unnoticed.md) | A publisher's folder went on without its newest pack. |
| [lost-region-refuses-changing-answers](bug-lost-region-refuses-changing-answers.md) | Losing the leader's region refused the answers that were changing. |
| [lost-relay-overruns-timeout](bug-lost-relay-overruns-timeout.md) | A lost relay made a lookup overrun its timeout. |
| [lost-takeover-stops-lookups](bug-lost-takeover-stops-lookups.md) | A restored catalog took its predecessor for its successor, and stopped all lookups. |
| [malformed-block-starts-chain](bug-malformed-block-starts-chain.md) | A malformed block was taken for the start of its chain. |
| [many-removals-drop-metadata](bug-many-removals-drop-metadata.md) | Past 1,024 removals in a round, `/metadata` forgot them at once. |
| [member-cannot-find-members](bug-member-cannot-find-members.md) | A member whose disk knew other members than its list never joined. |
| [member-cannot-start-full](bug-member-cannot-start-full.md) | A member could not start on a full disk. |
| [member-exits-for-lack-of-room](bug-member-exits-for-lack-of-room.md) | A member exited if a sync at its start found no space, or under a limit on file sizes. |
| [member-scrub-reads-its-cache](bug-member-scrub-reads-its-cache.md) | A member's scrub read its caches, so damage added up unseen. |
| [member-table-is-world-readable](bug-member-table-is-world-readable.md) | Any local user could read a member's table. |
| [merges-eat-reserve](bug-merges-eat-reserve.md) | Merges used up a full node's reserve, so `group add` never relieved it. |
| [metadata-outwaits-its-memory](bug-metadata-outwaits-its-memory.md) | `/metadata` could wait for longer than it remembered a removal. |
| [mirror-puts-order-in-doubt](bug-mirror-puts-order-in-doubt.md) | A reindex doubted the order of a publisher and its own mirror. |
| [mirror-repeats-forgotten](bug-mirror-repeats-forgotten.md) | A mirror applied an old removal that the ledger had forgotten. |
| [missing-log-file](bug-missing-log-file.md) | A missing log file stopped all trimming. |
| [more-false-success](bug-more-false-success.md) | Four more commands reported a success that they had not had. |
| [moved-nodes-wait-with-changes](bug-moved-nodes-wait-with-changes.md) | Nodes at new addresses got no lookups while changes waited. |
| [moved-shard-forgets-removals](bug-moved-shard-forgets-removals.md) | After a move, a refill or a restart, `/metadata` forgot recent removals. |
| [moves-outlast-fault-scenarios](bug-moves-outlast-fault-scenarios.md) | Two fault scenarios with a move ran out of time. |
| [narrow-uplink](bug-narrow-uplink.md) | A publisher on a narrow link never got through. |
| [new-leader-forgets-hung-spare](bug-new-leader-forgets-hung-spare.md) | `credentials retire` succeeds beside a spare that hung before the members restarted. |
| [new-leader-misses-spares](bug-new-leader-misses-spares.md) | A new leader refused `group add` with "0 are up", while spares ran. |
| [new-member-counts-before-it-has-the-log](bug-new-member-counts-before-it-has-the-log.md) | One death stopped the catalog while a new member was catching up. |
| [new-url-strands-replacement](bug-new-url-strands-replacement.md) | A service with a new ingest URL never finished a replacement. |
| [new-worker-excuses-missing-one](bug-new-worker-excuses-missing-one.md) | A new worker let a reindexed index open without an old worker's notes. |
| [newer-disk-cure-fails](bug-newer-disk-cure-fails.md) | The cure that status named for rolled-back members did not work. |
| [no-hash-reads-as-nobody](bug-no-hash-reads-as-nobody.md) | Input that was no hash read as "nobody has it". |
| [noted-head-is-swept](bug-noted-head-is-swept.md) | A worker's note of a forgotten advertisement kept a reindexed cluster closed. |
| [object-store-habits](bug-object-store-habits.md) | Slow links and ordinary habits of object stores stopped the archive. |
| [old-acceptance-hides-rollback](bug-old-acceptance-hides-rollback.md) | One accepted rollback turned the workers' notes off for good. |
| [old-announce-counts-again](bug-old-announce-counts-again.md) | An announce from long ago counted again, and kept the index closed. |
| [old-announce-hides-left-out-chain](bug-old-announce-hides-left-out-chain.md) | An index made by `restore --until` lacks the later changes of a provider that has moved. |
| [old-epoch-accepts-rollback](bug-old-epoch-accepts-rollback.md) | After 16 leaders, every node accepted a catalog that was rolled back. |
| [old-gap-needs-the-operator](bug-old-gap-needs-the-operator.md) | A removal waited for a gap that was long over. |
| [old-head-cuts-reading-short](bug-old-head-cuts-reading-short.md) | An old head cut short the reading of a shared chain after `reset --forget`. |
| [old-head-overwrites-noted-removal](bug-old-head-overwrites-noted-removal.md) | An old head overwrote the note of a removal. |
| [old-pin-splits-the-padding](bug-old-pin-splits-the-padding.md) | With an outgrown pin, the relay saw two sizes of response. |
| [old-relay-fails-copied-lookup](bug-old-relay-fails-copied-lookup.md) | An older relay failed lookups that a reader had repeated. |
| [old-restore-fails-verify](bug-old-restore-fails-verify.md) | A sound archive was refused after a restore by an earlier release. |
| [old-site-answers-after-reattach](bug-old-site-answers-after-reattach.md) | An old site answered again once its successor had detached and attached. |
| [older-backup-wins](bug-older-backup-wins.md) | Of two backups to one file at once, the older could win. |
| [older-copy-waits-out-timeout](bug-older-copy-waits-out-timeout.md) | `publish` from an older copy waited out its timeout. |
| [one-key-estimate](bug-one-key-estimate.md) | A node that had begun to copy said that the index had one key. |
| [one-machine-holds-a-group](bug-one-machine-holds-a-group.md) | Without zones, a group's three nodes were put on one machine. |
| [one-node-counts-as-two-copies](bug-one-node-counts-as-two-copies.md) | One node could count as two of the copies that permit a deletion. |
| [one-url-two-indexes](bug-one-url-two-indexes.md) | One URL with two indexes behind it was followed to either. |
| [only-member-cannot-be-replaced](bug-only-member-cannot-be-replaced.md) | `catalog replace` failed in a catalog of one member. |
| [open-ignores-skip](bug-open-ignores-skip.md) | `catalog open` succeeded after a skip by hand had lost acknowledged advertisements. |
| [open-list-misses-unseen-fork](bug-open-list-misses-unseen-fork.md) | A list that was open at a skip applied a removal that the chain had abandoned. |
| [open-misses-late-publisher](bug-open-misses-late-publisher.md) | `catalog open` missed that a later publisher's order was unknown. |
| [open-misses-new-publisher](bug-open-misses-new-publisher.md) | `catalog open` succeeded without a publisher that had first announced after the last saved orders. |
| [open-proves-nothing](bug-open-proves-nothing.md) | `catalog open` and `provider allow` succeeded after a reindex although content was not back. |
| [opening-past-timeout](bug-opening-past-timeout.md) | Both clients went far past their timeout while they opened answers. |
| [orders-late-lost-or-twice](bug-orders-late-lost-or-twice.md) | An order could arrive late, be given twice, or go unnoted. |
| [other-index-finishes-replacement](bug-other-index-finishes-replacement.md) | A service finished a replacement that another index was waiting at. |
| [other-index-gets-chain](bug-other-index-gets-chain.md) | One index could get the chain that was meant for another. |
| [other-index-gives-removed-content](bug-other-index-gives-removed-content.md) | A direct reader listed another index's providers. |
| [other-worker-counts-as-other-index](bug-other-worker-counts-as-other-index.md) | Another worker of the same index was taken for another index. |
| [outage-evicts-nodes](bug-outage-evicts-nodes.md) | The end of a long outage cost sound nodes their places. |
| [outage-leaves-a-round-in-doubt](bug-outage-leaves-a-round-in-doubt.md) | An outage of the catalog left most lookups refused. |
| [outvoted-witnesses](bug-outvoted-witnesses.md) | Two rolled-back nodes outvoted four that contradicted the catalog. |
| [overload-empties-stock-answers](bug-overload-empties-stock-answers.md) | Under heavy overload, go-libipni's reader said "nobody". |
| [overload-stalls-ingestion](bug-overload-stalls-ingestion.md) | An overload of lookups made nodes give up their leases, and slowed ingestion. |
| [overridden-wait-keeps-old-content](bug-overridden-wait-keeps-old-content.md) | Wait returned for a replacement while the old content was listed. |
| [overwrite-outlives-removal](bug-overwrite-outlives-removal.md) | Content that was published during a replacement outlived its removal. |
| [panel-on-one-host](bug-panel-on-one-host.md) | Without zones, one host could have the whole panel. |
| [panic-ends-process](bug-panic-ends-process.md) | A panic on the lookup path ended the process. |
| [panic-in-a-queued-job](bug-panic-in-a-queued-job.md) | A panic in a queued job ended the process. |
| [parted-logs-mix](bug-parted-logs-mix.md) | Members whose disks were rolled back to different times mixed their logs. |
| [passed-over-applied-later](bug-passed-over-applied-later.md) | What one chain had skipped was applied out of order, or ended another's walk. |
| [passing-error-ends-catalog](bug-passing-error-ends-catalog.md) | Passing read errors on all members stopped the catalog for good. |
| [passing-read-error](bug-passing-read-error.md) | A read error that passed made a group delete its only copies. |
| [pin-at-shard-boundary](bug-pin-at-shard-boundary.md) | A short pin failed for the buckets that lie across two shards. |
| [popular-hash-leaks-gateway-files](bug-popular-hash-leaks-gateway-files.md) | A burst of large answers left a gateway with hundreds of open files. |
| [power-cut-loses-reserve](bug-power-cut-loses-reserve.md) | After a power cut, a full node's reserve could not be spent. |
| [protocol-reverts](bug-protocol-reverts.md) | A run without `--protocol` could undo a context's last protocol. |
| [provisional-judged-at-walk](bug-provisional-judged-at-walk.md) | A provisional branch removed a context that was added after its walk. |
| [publish-copy-lacks-head](bug-publish-copy-lacks-head.md) | A copy of a `publish` folder made during a run was unusable. |
| [publish-half-a-list](bug-publish-half-a-list.md) | Ctrl-C could make `publish` commit half a list, and was ignored during a wait for input. |
| [quota-keeps-group-full](bug-quota-keeps-group-full.md) | A group that was full by a disk quota could not be replaced. |
| [random-metadata-stops-chain](bug-random-metadata-stops-chain.md) | Digests as metadata stopped a chain for good. |
| [read-errors-empty-moved-group](bug-read-errors-empty-moved-group.md) | Passing read errors made nodes delete the only copies of shards that had moved. |
| [read-only-folder-does-not-open](bug-read-only-folder-does-not-open.md) | A publisher's folder of 949f21bb did not open on a read-only mount. |
| [reader-keeps-relay-without-fronts](bug-reader-keeps-relay-without-fronts.md) | Readers kept using a relay that had no working front. |
| [ready-before-cache](bug-ready-before-cache.md) | A restarted process was ready while it still had a fifth of its capacity. |
| [ready-without-a-relay](bug-ready-without-a-relay.md) | A gateway whose relay was frozen said that it was ready. |
| [rebuild-crawls](bug-rebuild-crawls.md) | A rebuild of a busy chain could crawl. |
| [rebuild-from-stale-head](bug-rebuild-from-stale-head.md) | A rebuild went back to a stale head while the present server hung. |
| [records-copy-never-ends](bug-records-copy-never-ends.md) | A node whose records took longer to copy than the log was retained started again without end. |
| [refill-reorders-contexts](bug-refill-reorders-contexts.md) | After a reset, a shortened answer keeps older contexts in place of the newest. |
| [refilled-nodes-accept-rollback](bug-refilled-nodes-accept-rollback.md) | Nodes whose mark had no epoch accepted a catalog that was rolled back. |
| [refusing-front-keeps-readers](bug-refusing-front-keeps-readers.md) | A front that could not serve kept its readers. |
| [reindex-cancels-replacement](bug-reindex-cancels-replacement.md) | A reindex made a publisher withdraw its own replacement. |
| [reindex-changes-format](bug-reindex-changes-format.md) | A reindex changed the index's format. |
| [reindex-ends-the-pause](bug-reindex-ends-the-pause.md) | A reindex ended the pause of an index that had gone back in time. |
| [reindex-forgets-import](bug-reindex-forgets-import.md) | A reindex forgot that an import was unfinished. |
| [reindex-forgets-retired-urls](bug-reindex-forgets-retired-urls.md) | After a reindex, readers with URLs of replaced nodes got an error for every miss. |
| [reindex-forgets-returned-provider](bug-reindex-forgets-returned-provider.md) | A reindex forgot a provider that had returned from silence since the backup. |
| [reindex-misses-unsaved-mark](bug-reindex-misses-unsaved-mark.md) | A reindex can undo the takedown of a command that was killed, if the workers' folders are lost and `--keep` names several files. |
| [reindex-opens-at-old-address](bug-reindex-opens-at-old-address.md) | A reindex opened with removed content, because a publisher's old server still answered. |
| [reindex-passes-denied-publisher](bug-reindex-passes-denied-publisher.md) | A reindex undid what a publisher had advertised before it was denied. |
| [reindex-recalls-the-thief](bug-reindex-recalls-the-thief.md) | A reindex repeated a theft that going back in time had undone. |
| [reindex-reverts-protocol](bug-reindex-reverts-protocol.md) | After a reindex, a run took a context's protocol from the operator's backup. |
| [relay-mixes-indexes](bug-relay-mixes-indexes.md) | A relay with the URLs of two indexes made readers say "nobody has it". |
| [relieved-group-stays-full](bug-relieved-group-stays-full.md) | After `group add` on disks that mostly held other files, the old group served nothing. |
| [removal-drops-new-address](bug-removal-drops-new-address.md) | After a skip, `--remove` silently dropped the new `--addr`. |
| [removal-held-behind-addition](bug-removal-held-behind-addition.md) | An addition showed before the removal that preceded it. |
| [removal-pins-full-disks](bug-removal-pins-full-disks.md) | Old views kept a full group's disks full. |
| [repair-adopts-killed-run](bug-repair-adopts-killed-run.md) | A copy of a `publish` folder could adopt the advertisement of a killed run. |
| [repair-publishes-refused-run](bug-repair-publishes-refused-run.md) | Mending a copied `publish` folder carried out a refused command. |
| [repeated-allow](bug-repeated-allow.md) | A repeated `provider allow` succeeded before lookups showed it. |
| [repeated-move-empties-write-ahead-log](bug-repeated-move-empties-write-ahead-log.md) | After a cancel, a second move and a power cut, nodes emptied their write-ahead logs. |
| [repeated-order-fails](bug-repeated-order-fails.md) | Repeating `forget`, `provider skip --ad` or `provider accept --ad` failed. |
| [repeated-queries](bug-repeated-queries.md) | The leader ran every copy of a query that was sent again, so a short delay could stop ingestion for good. |
| [repeats-hold-up-others](bug-repeats-hold-up-others.md) | A flood of repeats on cold nodes held up everyone's acknowledgements for 45 s. |
| [replace-cannot-mend-stuck-context](bug-replace-cannot-mend-stuck-context.md) | `publish --replace` waited for ever behind the content that it replaced. |
| [replace-leader-fails](bug-replace-leader-fails.md) | Replacing the leader often failed at once. |
| [replace-leaves-two-members](bug-replace-leaves-two-members.md) | One death during `catalog replace` stopped the catalog. |
| [replace-receipt-hides-skip](bug-replace-receipt-hides-skip.md) | `Wait` confirmed a replacement that the index had skipped. |
| [replace-withdraws](bug-replace-withdraws.md) | `publish --replace` withdrew content that was to stay. |
| [replaced-nodes-vouch](bug-replaced-nodes-vouch.md) | Nodes that had been replaced vouched for a catalog that was rolled back. |
| [replacement-blocks-takedowns](bug-replacement-blocks-takedowns.md) | A spare in a dead group stopped takedowns in every group. |
| [replacing-a-worker-forgets-the-hung-one](bug-replacing-a-worker-forgets-the-hung-one.md) | go-libipni's private reader says "nobody" if a worker's URL hangs behind a firewall, or hangs while another worker is replaced under a new name. |
| [rereading-decides-anew](bug-rereading-decides-anew.md) | A reset or a reindex decided a provider's history anew. |
| [rerun-success](bug-rerun-success.md) | `publish` exited 0 although earlier content of its folder was not in force. |
| [reset-after-fork-rejudges](bug-reset-after-fork-rejudges.md) | A reset after a fork decided rights and skips anew. |
| [restart-under-load-crashes-node](bug-restart-under-load-crashes-node.md) | A node that started under load could crash with a nil pointer. |
| [restart-unwatches-hung-url](bug-restart-unwatches-hung-url.md) | A worker's restart let go-libipni's reader through to a URL that was known to hang. |
| [restarted-chain-repeats](bug-restarted-chain-repeats.md) | A restarted chain that repeated its old advertisements was acknowledged with no effect. |
| [restore-drops-rejudged](bug-restore-drops-rejudged.md) | A restore lost what a wider policy had let in since the backup. |
| [restore-forgets-returned-group](bug-restore-forgets-returned-group.md) | A restore takes back acknowledgements that a group's return had released. |
| [restore-lacks-log](bug-restore-lacks-log.md) | A restore without a reindex promised nodes a log that it did not have. |
| [restore-misses-latecomers](bug-restore-misses-latecomers.md) | A restore did not wait for nodes that joined after its backup. |
| [restore-refuses-briefly](bug-restore-refuses-briefly.md) | Some lookups are refused for a moment after a restore from the archive. |
| [restore-shows-unpublished-past](bug-restore-shows-unpublished-past.md) | A restore without a reindex answered for a few seconds from before the last acknowledgements. |
| [restore-undoes-forget](bug-restore-undoes-forget.md) | A restore undid `provider reset --forget` in silence. |
| [restore-undoes-orders](bug-restore-undoes-orders.md) | A restore undid orders from a second machine in silence. |
| [restored-folder-drops-additions](bug-restored-folder-drops-additions.md) | A restored folder finished a replacement, and dropped what had been added meanwhile. |
| [restored-folder-guesses](bug-restored-folder-guesses.md) | A restored `publish` folder started its chain again, or repeated a replacement at other indexers. |
| [restored-folder-removes-last-copy](bug-restored-folder-removes-last-copy.md) | A restored `publish` folder removed the only copy of acknowledged content. |
| [restored-folder-replays-replace](bug-restored-folder-replays-replace.md) | A folder that was copied during a replacement did it again. |
| [restored-folder-reverts-protocol](bug-restored-folder-reverts-protocol.md) | A restored folder brought back an old protocol after a fork. |
| [restored-folder-undoes-settings](bug-restored-folder-undoes-settings.md) | A restored `publish` folder undid `--protocol` and `--addr`. |
| [restored-service-keeps-stray](bug-restored-service-keeps-stray.md) | A restored service's removal was confirmed, and the content stayed listed. |
| [restored-table-opens-empty](bug-restored-table-opens-empty.md) | A restored table with a damaged manifest was deleted, and a new index said "nobody". |
| [restored-third-stage-empties-context](bug-restored-third-stage-empties-context.md) | A folder that was copied during a replacement removed the only copy of content. |
| [retries-link-lookups](bug-retries-link-lookups.md) | By holding back answers, the index could sort relayed lookups by reader. |
| [retry-after-counts-as-silence](bug-retry-after-counts-as-silence.md) | A publisher that asked for a pause was hidden as silent. |
| [retry-after-delays-hiding](bug-retry-after-delays-hiding.md) | A dead server that sent `Retry-After` took 60 times as long to be hidden. |
| [returned-provider-stays-deleted](bug-returned-provider-stays-deleted.md) | A deleted provider that returned without some entries stayed out, if its server answered 404 to every URL with a query. |
| [returning-worker-keeps-removal-to-itself](bug-returning-worker-keeps-removal-to-itself.md) | A worker that returned after a forced opening told nobody of a removal. |
| [returning-worker-omits-sibling](bug-returning-worker-omits-sibling.md) | A worker that missed a forced opening left out what another reindex of the same backup had removed. |
| [returning-worker-revives-removed](bug-returning-worker-revives-removed.md) | A chain that turned up after a forced opening revived or removed content. |
| [reused-address-empties-stock-answers](bug-reused-address-empties-stock-answers.md) | A reused address made go-libipni's reader say "nobody" while a group was down. |
| [revoked-mirror-catches-up](bug-revoked-mirror-catches-up.md) | A revoked mirror counted as caught up for its provider. |
| [rollback-before-publication](bug-rollback-before-publication.md) | After a rollback of every member to just before a publication, nodes answered from the past. |
| [rolling-moves-stall](bug-rolling-moves-stall.md) | One death stopped acknowledgements for 36 s after the node's peers had been moved. |
| [room-shrinks-slowly](bug-room-shrinks-slowly.md) | After the loss of a zone, the nodes that were left took 200 ms to ask for larger requests. |
| [scrub-never-wraps](bug-scrub-never-wraps.md) | Under steady ingestion the scrub never came back to older files. |
| [second-denial-ends-wait](bug-second-denial-ends-wait.md) | A denial succeeded early if another followed it closely. |
| [second-log-in-bare-mount](bug-second-log-in-bare-mount.md) | A new leader started a second archive in a bare mount point. |
| [second-reindex-forgets-doubts](bug-second-reindex-forgets-doubts.md) | Repeating a reindex lost the doubts that had kept the first one closed. |
| [second-replace-unlists-first](bug-second-replace-unlists-first.md) | A second replacement unlisted content that an interrupted one had added. |
| [second-restore-revives-old-content](bug-second-restore-revives-old-content.md) | A folder that was restored twice advertised withdrawn content again. |
| [second-restore-undoes-takedown](bug-second-restore-undoes-takedown.md) | A second restore undid takedowns that admin/orders knew of. |
| [segment-outgrows-object](bug-segment-outgrows-object.md) | With millions of denials, `content allow` stopped all changes. |
| [serve-gives-up](bug-serve-gives-up.md) | `publish --serve` ended by itself. |
| [server-ends-sound-connections](bug-server-ends-sound-connections.md) | An overloaded server ended sound connections under their requests. |
| [shared-block-stops-chain](bug-shared-block-stops-chain.md) | One block in 40,000 contexts stopped an honest provider. |
| [shared-work-panic-ends-process](bug-shared-work-panic-ends-process.md) | A panic in the work that lookups share ended the process. |
| [sick-node-stalls-move](bug-sick-node-stalls-move.md) | One node that could not write kept a move from ending. |
| [silent-worker-empties-stock-answers](bug-silent-worker-empties-stock-answers.md) | While one worker hung, IPNI's own reader said nobody. |
| [skip-drops-unseen-removals](bug-skip-drops-unseen-removals.md) | `provider skip` silently dropped earlier removals. |
| [skip-loses-its-reason](bug-skip-loses-its-reason.md) | Skipped entries had no reason in their status. |
| [skip-missing-without-grace](bug-skip-missing-without-grace.md) | `skip-missing` dropped entries that were half a second late. |
| [skip-of-missing-ad-hangs-runs](bug-skip-of-missing-ad-hangs-runs.md) | After `provider skip` of a missing advertisement, every `publish` run hung. |
| [skip-undone-after-handover](bug-skip-undone-after-handover.md) | A skipped advertisement came back after another of its provider's chains had gone on. |
| [skipped-pieces-lost-at-reset](bug-skipped-pieces-lost-at-reset.md) | The committed pieces of a skipped advertisement were lost at a reset or a reindex. |
| [slow-answers-keep-frozen-relay](bug-slow-answers-keep-frozen-relay.md) | Slow answers kept lookups at a frozen relay. |
| [slow-follower-copies](bug-slow-follower-copies.md) | A member whose link is slower than the log grows copied the table again and again. |
| [slow-leader-stays](bug-slow-leader-stays.md) | A leader with a slow link or slow reads kept the lead. |
| [slow-link-hedges](bug-slow-link-hedges.md) | On a slow link, clients crowded out their own answer. |
| [slow-member-refuses-takedowns](bug-slow-member-refuses-takedowns.md) | While ingestion went at a slow member's pace, takedowns and announces were refused. |
| [slow-new-address-never-followed](bug-slow-new-address-never-followed.md) | A slow new address was never followed while the old one answered. |
| [slow-readers-fill-relay](bug-slow-readers-fill-relay.md) | Twenty addresses that read slowly could fill a relay. |
| [slow-relay-hides-second-index](bug-slow-relay-hides-second-index.md) | A relayed reader said "nobody" when the right relays were slow or down. |
| [slow-stranger](bug-slow-stranger.md) | A stranger who replayed old heads slowly stalled chains. |
| [slower-nodes-never-regain-lease](bug-slower-nodes-never-regain-lease.md) | Slow or distant nodes got no lease for as long as advertisements kept coming. |
| [small-copy-fails-under-ready](bug-small-copy-fails-under-ready.md) | A relayed gateway whose `--records-mib` is too small fails most lookups, while `/ready` succeeds. |
| [small-faults-of-until-and-verify](bug-small-faults-of-until-and-verify.md) | Four small faults of `restore --until` and `archive verify`. |
| [small-index-bucket-filled](bug-small-index-bucket-filled.md) | In a small index, one provider could fail every default lookup of a bucket. |
| [sni-vouching](bug-sni-vouching.md) | A stranger's host passed for an address that the provider had listed. |
| [sound-folder-called-older-copy](bug-sound-folder-called-older-copy.md) | A folder that was never restored was called an older copy. |
| [stale-backup](bug-stale-backup.md) | A backup could lack confirmed orders, or be empty. |
| [stale-heads-stall-rejudging](bug-stale-heads-stall-rejudging.md) | After `provider allow`, a chain went back and forth between two stale heads for good. |
| [stale-log-makes-its-own-witnesses](bug-stale-log-makes-its-own-witnesses.md) | Spares or a new archive vouched for the stale catalog that had filled them. |
| [stale-notes-are-recalled](bug-stale-notes-are-recalled.md) | Workers recalled notes that were long settled. |
| [stale-stand-in](bug-stale-stand-in.md) | A copy of the last head could stand in for a publisher for good. |
| [stale-survivor-ignores-archive](bug-stale-survivor-ignores-archive.md) | A catalog answered although its archive showed that it had lost changes. |
| [stall-alert-silent](bug-stall-alert-silent.md) | The alert for stalled acknowledgements stayed silent while the members could not write. |
| [stalled-download-marks-a-gateway](bug-stalled-download-marks-a-gateway.md) | The index could set a gateway apart by stalling its first download. |
| [starting-front-is-called-another-index](bug-starting-front-is-called-another-index.md) | A front that was starting was called another index. |
| [status-hides-left-out-chain](bug-status-hides-left-out-chain.md) | Status was Healthy although going back in time had left a chain out. |
| [status-of-what-is-in-force](bug-status-of-what-is-in-force.md) | Some advertisements had a status that was not true of them. |
| [step-outgrows-small-reserve](bug-step-outgrows-small-reserve.md) | On disks of tens of MiB, one step could take the reserve, so `group add` did not relieve them. |
| [stock-reader-keeps-old-address](bug-stock-reader-keeps-old-address.md) | go-libipni's reader kept an old address. |
| [stock-reader-partial](bug-stock-reader-partial.md) | IPNI's own private reader gave empty or partial answers without an error. |
| [stranger-replaces-chain](bug-stranger-replaces-chain.md) | A stranger could wipe or revive a provider's content. |
| [stranger-speaks](bug-stranger-speaks.md) | A stranger's address could reject or skip a provider's advertisements, or replace its chain. |
| [stray-404](bug-stray-404.md) | One false 404 made the leader delete a copy or a segment. |
| [stray-cases](bug-stray-cases.md) | A stray did not count as its target's content. |
| [stray-takes-acknowledged-addition](bug-stray-takes-acknowledged-addition.md) | Clearing a stray removed the only copy of an acknowledged upload. |
| [superseding-opens-gap](bug-superseding-opens-gap.md) | Content that moved through a superseded context read as absent. |
| [swapped-replace-succeeds](bug-swapped-replace-succeeds.md) | `catalog replace` with its arguments swapped changes nothing, and exits with 0. |
| [sweep-restarts-walk](bug-sweep-restarts-walk.md) | The sweep kept a provider's second publisher from finishing its walk. |
| [table-reads-other-columns](bug-table-reads-other-columns.md) | A table's header named one column, and another was read. |
| [thawed-follower-revives-node](bug-thawed-follower-revives-node.md) | A thawed follower made a dead node look alive. |
| [trim-outruns-member](bug-trim-outruns-member.md) | The members trimmed entries that a running member still needed. |
| [trimmed-wipes-store](bug-trimmed-wipes-store.md) | A node that was told that the log was trimmed deleted a store which nobody could replace. |
| [unbounded-handlers](bug-unbounded-handlers.md) | One address could keep a worker busy outside its queue, and fill the log with refused announces. |
| [unfinished-replace-stalls-service](bug-unfinished-replace-stalls-service.md) | An unfinished replacement slowed every later `Add`. |
| [unheard-relays-give-other-providers](bug-unheard-relays-give-other-providers.md) | A relayed reader gave another index's providers. |
| [unit-cannot-bind-443](bug-unit-cannot-bind-443.md) | The systemd unit could not run the manual's front. |
| [unlist-releases-held-provider](bug-unlist-releases-held-provider.md) | Taking a right away brought a held provider's removed content back. |
| [unlisted-hash-function-is-refused](bug-unlisted-hash-function-is-refused.md) | The Go client refused a few valid CIDs. |
| [unlisted-provider-returns](bug-unlisted-provider-returns.md) | An extended provider that was taken off a list returned when a forked chain was read anew. |
| [unopened-index-notes-no-removal](bug-unopened-index-notes-no-removal.md) | A removal came back after a reindex that never opened. |
| [unread-fork-keeps-abandoned-ad](bug-unread-fork-keeps-abandoned-ad.md) | A late permission applied a removal that an unseen fork had abandoned. |
| [unreadable-log-stops-start](bug-unreadable-log-stops-start.md) | A node or member whose log had one unreadable block never started again. |
| [unreadable-node-counts-as-emptied](bug-unreadable-node-counts-as-emptied.md) | Nodes that could not read their data for a moment left the cluster waiting for an operator. |
| [unsynced-folder](bug-unsynced-folder.md) | A power cut could take a whole new folder. |
| [until-follows-new-providers-thief](bug-until-follows-new-providers-thief.md) | An index made by `--until` answered wrongly for a provider that began after the point. |
| [until-forgets-later-publishers](bug-until-forgets-later-publishers.md) | An index that went back in time never caught up with later publishers. |
| [until-obeys-refused-allow](bug-until-obeys-refused-allow.md) | `restore --until` obeyed an `allow` that the index had refused. |
| [until-refuses-old-releases-restore](bug-until-refuses-old-releases-restore.md) | `restore --until` can refuse the sound archive of a catalog that 949f21bb restored, unless it is given `--accept-rollback`. |
| [updates-outrun-full-group](bug-updates-outrun-full-group.md) | Changes of metadata outgrew a full group's reserves, so `group add` never ended. |
| [upgrade-never-starts-attached-archive](bug-upgrade-never-starts-attached-archive.md) | If 949f21bb attached an archive and never wrote to it, changes wait after the upgrade until `archive detach`. |
| [upgrade-splits-members](bug-upgrade-splits-members.md) | After an upgrade, members held different ledgers. |
| [upkeep-passes-backup](bug-upkeep-passes-backup.md) | The leader's sweep moved the nodes past a backup. |
| [verify-calls-lost-log-unanswered](bug-verify-calls-lost-log-unanswered.md) | `archive verify --archive` exits with 2, not 1, if the whole folder `log/` is gone. |
| [verify-passes-damaged-history](bug-verify-passes-damaged-history.md) | Damage to the archive's history passed `verify`, and an election forgot any damage. |
| [wait-for-silent-node](bug-wait-for-silent-node.md) | `--wait` ended when the new node was silent for a moment. |
| [way-back-undoes-takedowns](bug-way-back-undoes-takedowns.md) | Going back to an earlier release undid takedowns in silence. |
| [window-widens-slowly](bug-window-widens-slowly.md) | A lookup behind 255 that wait was held up for 42 ms, and its test had been loosened. |
| [woken-node-ignores-the-catalog](bug-woken-node-ignores-the-catalog.md) | A node that woke from a pause kept its lease after hearing that it had ended. |
| [workers-lose-large-packets](bug-workers-lose-large-packets.md) | Nothing was acknowledged while large packets were lost between a worker and the leader. |
| [workers-undo-walks](bug-workers-undo-walks.md) | Two workers undid each other's walks at a publisher that was often down. |
| [wrong-folder](bug-wrong-folder.md) | A wrong --dir deleted other programs' files. |
| [x-gzip-stops-chain](bug-x-gzip-stops-chain.md) | An answer compressed as `x-gzip` stopped its chain. |
| [zero-prefix-cap](bug-zero-prefix-cap.md) | `--max-prefix-bits 0` sent 32 bits. |
| [zeroed-car-replaces-content](bug-zeroed-car-replaces-content.md) | An unfinished CARv2 of full length passed as whole, and replaced content. |
