# Failover: the fault was never the slow part

**Partly superseded:** leaving a slow replica, by [the-tail](the-tail.md); lasting refusals, by [one-queue](one-queue.md).

`failover` missed its 40 ms at full size with 88 ms, and [hedging](hedging.md) had already made the kill and the freeze invisible.
Logging every job of a node that took over 25 ms, beside every wait for the catalog, showed the same thing behind most slow seconds.
A large advertisement, or the backlog of a stall, puts some percent of all buckets in doubt. Once the round is published those
lookups wait for the store's writer, on all three replicas at once. So whatever the writer does is in the p99.

| What the writer was doing | How long | Change |
|---|---|---|
| Sifting every entry a second time, in case an earlier slice had brought its twin | Up to 340 ms with the write | A flush drops twins that are in memory together, so only a slice that a flush came before is sifted again (8806660) |
| Merging the whole memtable, because a round of 60,000 new entries outweighed an eighth of it | 45 to 60 ms a round | A write merges at most 32,000 rows, and upkeep the rest (c94ed04) |
| A flush | 70 to 110 ms; 0.3 to 1 s with a capped page cache | It begins between rounds, and the node reports no round until it ends |

The last one turns a delay of lookups into a delay of acknowledgements: a round that is not published needs no write to settle a doubt.
If no gap comes, a flush begins anyway at 48 MiB or after two minutes. At first only the flush of each minute did this. Then `lookup-cold`
(20 million hashes, 20,000 lookups a second) lost at least one stretch in each of three runs, twice seen to be a flush that was due by size. After the change one run
held both of its stretches, with flushes of up to 288 ms.

## Runs

50 million hashes. The worst one-second p99 in ms; no lookup was refused in any.

| | 4 shared cores, 100,000 lookups a second | 6 quiet cores and a disk, 189,000 |
|---|---|---|
| Before (9635a6f) | 86 | |
| One sift (8806660) | 41 | |
| Short merges (c94ed04) | 40, 25 | 13, 38, 27 |

The shared cores held only 124,000 a second, so that column is well past half the held rate. At half of it, the code from before took 35 ms there, and 96f7d8e, with all three changes, 16.
Each run meets other advertisements, and the result depends on them: in the quiet runs the worst seconds were 13 ms at several places,
38 ms eight seconds after the kill, and 27 ms before any fault. The margin is small.

## Not built

Writing a round into the store before it is published, and showing lookups the older view until then, would take the writer out of the wait
altogether. But then a flush could make unpublished data durable, and a restart would have no older view to show.

## The same changes in a bulk load

`bench ingest` with 30 million hashes on 5 shared cores: the nodes took 2.03 CPU seconds a million before and 1.58 at 8806660, while the
catalog and the workers, on the same machine, differed by 7%. The second sift had been 12% of a node, and sorting the keys in doubt 7%: they are now dealt
into cells by their leading bits. What is left is the filter of new generations (26%, all misses of the processor's cache), system calls (15%) and copying (10%).
Bytes written were not reduced.

## Removal on a disk

An earlier run of `remove` on a disk had been stopped with the space not yet back, and we suspected the disk. Nothing was wrong. At c94ed04, on the quiet cores at 189,000
lookups a second, 50 million entries were gone in 1.06 s and 92% of their space was back in 38 s, with 21 ms in the worst second.

While 50 million entries were loaded onto a disk as fast as four cores go, a store sampled every few seconds peaked 13% above its settled size,
and the node's log at 98 MiB. By that, a disk that ends three quarters full peaks at about 86%.

## A replica that is 45 ms late

The first run at full size with fronts had its worst seconds, 47 to 72 ms, long after the router had left the slow node. Two rules still sent lookups there, and once there nothing hedges them, since 45 ms is usual for that target.

- A replica with 64 more lookups under way than twice another's is passed over. The slow one always has none, so any burst went to it.
- A replica that is silent for 10 ms is suspect, and a sound one is always preferred. Nodes that share a machine's cores pause together.

Both now give way if the other replica is usually over 10 ms slower. On a simulated clock, with the two quick replicas taking 20 ms for a moment at 20,000 lookups a second, 120 of 2,000 lookups took over 40 ms before, and none after. With 25 ms for longer, at 1,000 a second, the first change alone left 4 to 6 of 100 and both left 0 to 2.

## Refusals that last

One overloaded run had refused lookups until its end. We suspected the leases: a starved catalog, nodes that ask their peers for every batch, and more load from that. To repeat it we put every server on one core, with 2,000 apps and 8 gateways.

| Load | Refused |
|---|---|
| 8,000 lookups a second and no stream, the core two thirds busy | In 7 seconds of 150, at least 1%. Never for more than 3 s in a row. |
| 10,000 and the stream, before peer leases | 38% in all, and about two thirds from the front's death to the end |
| The same with them, two runs | 48 and 60%, and about three quarters from the front's death on |

The guess was wrong. No node handed back a lease, all three had one when we looked during the leaders' deaths, and 2% of lookups asked the leader. The core had no idle time at all. The nodes were getting a seventh of it, and the fronts refused two lookups in three as overloaded before sending them on. Refusing frees little there: a refusal costs a front nearly as much as an answer, and ingestion's floor and the restarts go on regardless. So the queue keeps standing, and once a fault has tipped it, the cluster answers far fewer than it did just before. We found no state that outlives the overload, and changed nothing. The runs are too few to say whether the later build is worse here, and it differs in much else.
