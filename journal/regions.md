# Late lookups across regions

## The problem

With regions 80, 120 and 150 ms apart, `bench regions` had a p99 of 14 ms when idle, and 377 ms during ingestion. We suspected lookups in doubt, and distant nodes that lose their lease. We worked on doubt first, and it was the smaller cause.

## The larger cause: a busy moment

In three runs on 2^25 hashes, at 9,000 lookups a second on 4 server cores, 0.1 to 0.2% of lookups were in doubt, but 1 to 9% were late. They took just a round trip to another region, in the seconds when ingestion filled the cores.

A lookup left its slot's preferred replica only for one that was twice as quick. So once the near one had a request open for 60 ms, two thirds of the lookups went 120 ms away. A front that forwarded those then looked slow to its gateways, which left too. Now no slot prefers a replica in another region. In the router's test, with 90 ms at the near replica, under 2% of lookups leave where half did.

The first version applied to any target that always took over 10 ms. An overloaded node looks like that, and the simulated overload's timely answers fell to 0.80 of the held rate. So the rule needs 30 ms, and leaves out a target that sheds load.

## The smaller cause: doubt

Few lookups are in doubt, but they come in bursts. A bucket has about 32 entries, so a large provider's change of address puts nearly every lookup in doubt, and a large removal a fifth. A 10-second window allows 100 ms of late lookups in all. So such a change must be in doubt for under 140 ms, and no lookup may wait longer than the doubt lasts.

## The floor

Without synchronized clocks, a node cannot show a change until it has heard that the others have stopped showing the old state. If all hear that through one leader, a node is in doubt for its round trip to the leader: 120 ms at worst from the most central region. If every node told every other, it would be 75 ms.

## What we changed

These are medians from the simulation (`TestWhatRegionsCost`), over six seeds. Each row includes those above it.

| | In doubt, at the furthest node | From advertising to visible |
|---|---|---|
| Before, with the election's leader | 208 to 280 ms | 1.0 to 2.0 s |
| The most central member leads | 208 to 210 ms | 1.0 to 1.1 s |
| The commit overlaps the prepare | Under 140 ms | Under 1.2 s |

- **A lookup waited longer than the doubt lasted.** It waited for the leader's reply, which takes a round trip to the leader and one to a majority, and may queue behind another request. It now also ends when the node has stored what it had prepared.
- **That wait counted as load,** and slowed ingestion, merges and repair.
- **A distance was first the least of four pings.** During a bulk load on one overloaded machine, that moved the lead twice for nothing. It is now the least of 50, over 10 s.
- **Nodes fetched from a random member,** so two thirds of the log crossed a region twice.

## Overlapping the commit

| Option | Verdict |
|---|---|
| Let a change of address show without doubt | Not built. One reader could see it and a later one not. |
| A follower tells its region once it has the record | Not built. It is as quick, but works only with three members, and would decide outside Raft what is committed. |
| Publish before logging, and let a new leader ask the nodes what they prepared | Unsound. A deposed leader can collect its last reply after that. |
| **Log the intent first** | Chosen. It needs no new rule for a new leader, which already doubts what a rollback may have lost. |
| Every node tells a member in each region | Not built. It reaches 75 ms, but no prepare could then be withdrawn, so each dead node would keep a round in doubt for a lease. |

The price of an intent: if the leader dies within about 100 ms of one, that round stays in doubt until the next leader finishes it. If the leader's region went with it, that takes the 2.75 s of its nodes' leases, and those lookups are refused. So only a leader whose majority is 20 ms away logs intents.

## Results

One run on 2^24 hashes, all cached, at 1,200 lookups a second on 2 server cores, had a worst window of 9 ms apart and 18 ms with a region cut off. 1.5% of lookups left their zone, which is about the share of probes at that rate. Acknowledgements took 4.2 to 5.5 s at p99, which **misses** the target of 3. Another had 17 ms with a region cut off. Its first part, and two earlier runs, gave 86 to 360 ms, but their generator was short of CPU. The standard size and rate were not run.
