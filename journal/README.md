# The journal

Each entry records one decision: the problem, the options with their numbers, what failed, and the wrong guesses.
An entry stays as it was written when its decision is replaced, and a line under its title then names the successor.
Figures are from each entry's own commits and machines, so they seldom compare across entries. [The manual](../docs/architecture.md) describes today's product.

[Bugs](bugs/README.md) have a folder of their own. A new entry needs a row here. An empty last column means that the decision still holds.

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
| [full-cores](full-cores.md) | The priority comes with the first lookups. Longer rounds on full cores save a twentieth of the CPU and hold no higher rate, so they were not kept. | |
| [rounds-by-load](rounds-by-load.md) | Where every µs of a cold lookup goes, and why a step stays behind. Nodes change their priority together, and a busy one-core process has rounds of up to 4 ms. That saves a tenth of the CPU at most, and a higher held rate is not shown. | Partly: the longer rounds were deleted. |
| [late-answers](late-answers.md) | Where answers wait in an overload. A crowd is refused a stint at a time, a router keeps sending to a server that refuses, and a node keeps its priority through a lull. `overload` still misses its share of prompt refusals. | |
| [longer-rounds](longer-rounds.md) | Rounds stay at 1 ms. Rounds of 4 to 8 ms saved up to a fifth of a node's CPU, and made the tail worse. | |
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
| [what-a-host-can-change](what-a-host-can-change.md) | Every field that IPNI's signatures leave open. Borders come from the signed bytes, and a serving host's fork or new extended provider waits for the operator. The newest advertisement's context ID stays open. | |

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
| [address-classes](address-classes.md) | Whole addresses count toward a class while under 4 are in use, and then their protocols, so that no filter loses a provider. | Yes: [whole addresses always count](bugs/class-hides-protocol.md). |
| [splitting-the-leader](splitting-the-leader.md) | 174 methods became eleven parts and 41 methods. Backward references fell from 187 of 341 to 16 of 163, and 365 simulated worlds send the same bytes. | |
| [splitting-the-replica](splitting-the-replica.md) | `Replica` went from 138 methods to 37, and backward references from 112 to 2, with every simulated message unchanged. | |
| [splitting-the-follower](splitting-the-follower.md) | 181 methods on 91 shared fields became 19 packages that keep their own state. Traces of 3.9 million steps, queries and requests are unchanged. | |
| [one-operator-command](one-operator-command.md) | One type and one table declare every operator command, with their bytes unchanged. Code and manual use the same words. | |
| [pebble-on-a-failing-disk](pebble-on-a-failing-disk.md) | After a lack of space in any call, all unsynced bytes are written again. About 1,300 power cuts without Pebble's log found one missing sync of a folder. | |
| [order-of-restores](order-of-restores.md) | Each takeover of the archive records its ancestors, and one function says which writer gives way. | |
| [archive-deletions](archive-deletions.md) | Every deletion from the archive, and its proof. Only a listing shows that an object is absent. | |
| [saved-filter](saved-filter.md) | The saved filter names the files whose keys it has, so a stale one costs only time. A restart takes seconds. | |
| [reused-folders](reused-folders.md) | A quiet member rewrote its whole table every eight minutes, which took CPU from lookups. The base level now holds 16 MiB, and paced compactions need about half the CPU. | |
| [copy-by-files](copy-by-files.md) | A member copies a checkpoint's files, 12 times as fast as rows. That was 45% of the disk's speed, on three shared cores. | |
| [reading-ahead-of-the-applier](reading-ahead-of-the-applier.md) | Reading a batch's old rows at once saves the applier two fifths of its time on a slow disk. One applier stays short of 10,000 a second. | |
| [leads-about-members](leads-about-members.md) | Leads about the catalog's members that ended without a fix. | |
| [witnesses-after-a-power-cut](witnesses-after-a-power-cut.md) | No worker vouches for the log. A small cluster that loses a node in a power cut waits for `catalog trust`, unless it has an archive. | |
| [rules-8](rules-8.md) | One ledger follows rules 7 and 8, and tests the version where they differ. 6,072 tapes of 7273c2bc give the same results. | |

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
| [fifth-figures](fifth-figures.md) | Every run behind the manual's figures, in turn with ab2859b0, and the tables that they replaced. About half of the benchmarks ran. | |
| [cost-of-fixes](cost-of-fixes.md) | In turn with 202b94c, cached lookups are as fast. Cold ones and ingestion may cost a tenth more, within the noise. | |
| [first-scale-runs](first-scale-runs.md) | 92966d8 served 250,000 lookups a second from 2 billion hashes on 72 machines, at a p99 of 25 to 30 ms. 249 held 44% of what 12 did, for each node. | By [real-readers-at-scale](real-readers-at-scale.md), which has harder readers. |
| [real-readers-at-scale](real-readers-at-scale.md) | With gateways, apps and fronts on 72 machines, 250,000 lookups a second missed 40 ms: p99 was 45 to 86. Packets were what was scarce. | The read path that it measures was replaced, see [one-hop](one-hop.md). |
| [one-hop-at-scale](one-hop-at-scale.md) | On a small cold index, p99 was 13 ms on 12 nodes for ten minutes with faults, and 19 ms on 249 at 250,000 lookups a second, with 6% of the records lost. | By [thousand-machines](thousand-machines.md), on 2 billion hashes. |
| [thousand-machines](thousand-machines.md) | On 2 billion hashes at 250,000 lookups a second, no answer was wrong, and p99 was 28 ms on 249 nodes and 74 on 909. Neither held every window, mostly for a few starved gateways and fronts. | |
| [machines-with-a-control](machines-with-a-control.md) | On 249 machines p99 was 24 ms, and a bare program's beside it 21, so the tail is the hosts'. A hot key needed its requests 12 ms apart. | |
| [where-the-time-goes](where-the-time-goes.md) | At full size a node costs 1.2 times a bare program, since both pay for messages. More load and a hot key fill machines with packets, so each sender keeps a hot key at one replica. | |
| [upgrade-on-machines](upgrade-on-machines.md) | A rolling upgrade from ab2859b0 under 250,000 lookups a second, on 24 nodes of four cores. | |
| [two-billion-hashes](two-billion-hashes.md) | No wrong answer on 249 and 909 nodes, through an upgrade and faults. The tail missed 40 ms, at 1.2 times the control's. | |
| [figures-from-the-manual](figures-from-the-manual.md) | Measurements that were cut from the manual, as they were published: the gateway, ingestion, the store, faults, and separate machines before one hop. | |
| [rules-from-the-manual](rules-from-the-manual.md) | The finer rules and bounds of rounds, leases, pairs, ingestion and the lab, which left the manual when it was cut to 24,000 words. | By [a-newcomers-walk](a-newcomers-walk.md). |
| [design-details-from-the-manual](design-details-from-the-manual.md) | The constants and corner cases of rounds, routing, the queue and the store, and the cost of each fault, which left the design pages when those were rewritten. | |
| [operators-details-from-the-manual](operators-details-from-the-manual.md) | The corner cases of stops, restores and the archive, which left the operators' pages when those gained a runbook. | |
| [earlier-releases](earlier-releases.md) | Every release's full notes, which left the changelog when it was cut to the steps that an upgrade still needs. | |
| [finer-rules-of-the-guides](finer-rules-of-the-guides.md) | The corner cases of readers, relays, `publish` and chains, which left the guides when those were halved. | |
| [a-newcomers-walk](a-newcomers-walk.md) | A model that knew nothing else followed the manual, and was stopped or misled in ten places. Ten pages were rewritten in plain words, a quarter longer. Identifiers keep their names. | |
| [a-second-walk](a-second-walk.md) | The rewritten manual was followed again, through every kind of restore. All of it worked. Eleven messages misled, and were mended. | |
| [cost-of-the-fixes](cost-of-the-fixes.md) | Since 949f21bb, a relayed gateway's default rate has fallen by a third. Cold lookups and uploads vary too much to show a cost. | |
| [cost-of-rules-seven](cost-of-rules-seven.md) | No cost shows in `uploads` or `lookup-cold`, in runs that the host made too noisy to show a tenth. | |

## Checks

| Entry | Decision and outcome | Superseded |
|---|---|---|
| [machines](machines.md) | Power cuts, partitions, clock jumps and slow disks on eleven machines: none of 800,000 answers was wrong. | |
| [independent-check](independent-check.md) | Two harnesses that share no code with the lab. The first found seven faults, and the second that a frozen front stopped a relay. | |
| [independent-check-rules-7](independent-check-rules-7.md) | Recorded runs of copies, keys, upgrades, allowed stops and unequal groups, and all six releases' data. Nothing was lost. It found three bugs, of which one let a revoked key read. | |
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
| [degraded-groups](degraded-groups.md) | Rounds go on without a group's majority. The log is kept for it, and acknowledgements wait only while no node serves it. | |
| [six-seeds](six-seeds.md) | In six seeds of the simulation, a fault caught a round that had put all 24 keys in doubt. No answer was wrong, and nothing was changed. | |
| [gaps-in-testing](gaps-in-testing.md) | Five fixes got tests, and the rig now catches overrides that are dropped during a copy. | |
| [stricter-generator](stricter-generator.md) | The chain generator excuses less, and found a false doubt about the order of mirrors. | |
| [nodes-leads-and-limits](nodes-leads-and-limits.md) | Leads about nodes, and tests whose limits were restored. | |
| [pages-of-one-state](pages-of-one-state.md) | Every page of a backup or of the orders names its state, and the reader checks it. | |
| [what-a-reader-cannot-know](what-a-reader-cannot-know.md) | What it would cost to always tell a stopped copy or a `--same-index` restore, and to hide a lookup's group from a relay. | |
| [copy-repairs](copy-repairs.md) | A local copy repairs small gaps, and starts over for large ones. | |
| [transfers-on-narrow-links](transfers-on-narrow-links.md) | Only silence times a request out, so a transfer that moves finishes on any link. | |
| [a-workers-budget](a-workers-budget.md) | A worker's memory and connections are shares of its real limits, taken before use. Each chain still costs about 60 kB. | |
| [denied-changes](denied-changes.md) | Why the changes still have denied content that is advertised later | |
| [cost-of-fixes-since-7273c2bc](cost-of-fixes-since-7273c2bc.md) | The fixes after 7273c2bc cost the main job nothing that could be measured. | |
