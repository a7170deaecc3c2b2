# Reading without the catalog

## The problem

Every lease comes from the catalog's leader. With its three members cut apart for 15 s, 36 healthy nodes refused every lookup for 13 s. One member lost and one restarted did the same until an operator acted.

## What we built

Nothing is published without a majority of each group, so a node can ask its peers how far publication can have come. [The architecture page](../docs/architecture.md#without-the-catalog) has the rules.

The plan was that peers reply with the end of their logs, and take part once they hold the leader's head. Then, if the catalog dies while a round is being fetched, only the node that is furthest ahead can answer, at three times its load. We were about to let nodes fetch slices from each other. [Prepares](prepare.md) made that needless. Peers reply with what they have *prepared*, and a prepare is sent only once every leased node has the target on disk. So all three nearly always hold what any of them names.

It also simplified joining. The leader tells a new process how far its name has prepared, and the process repeats that number whether or not it holds that much. A node that is still catching up no longer stops its peers.

We changed the Promela model to match: 6.3 million states, no error. Each of its six shortcuts still fails, and so does a seventh, telling a new process only what is proposed while a prepare is open. Our first version of the model failed without any shortcut. It let the published position jump over a whole round, while a store can stand in the middle of one. The rule has always counted those positions as passed through, and the original model does too.

## What the scenarios found

- **A drained group** left the map at once. If it is cut off just before, it answers from the past for ever. Its end now waits for a majority of it. A new leader did not know the published map while a later one was committed, so the table now keeps every map from the published one on.
- **A node that runs twice, together with replacement.** Two lost nodes may be replaced on the word of the third. If that third is a second process, and the first is cut off with the other two, those three never learn of it. To the catalog this looks exactly like two lost nodes and one that has moved. We found it by reasoning, and a scripted run confirms it. Demanding a majority would make the loss of two nodes final, so only the automatic replacement is refused, when the survivor has a new address. The operator's order still works, and the promises state the limit.
- **Skipping the join** gave no wrong answer in our first scenario. Replies also carry the newest published position, and the node that was behind had heard it from its peers before they restarted, and told it back to them. The scenario now cuts it off from them too.

## What it costs

Three nodes on two shared cores, 5,000 lookups a second, the members frozen. Three runs of each, in turn.

| Least time between a node's requests | The nodes' cores, with the catalog | Without it | Usual one-second p99 without it |
|---|---|---|---|
| 1 ms (eae2182) | 0.57, 0.39, 0.60 | 1.23, 1.23, 1.32 | 7 ms |
| 4 ms | 0.52, 0.53, 0.52 | 0.79, 0.91, 0.96 | 9 to 11 ms |

With the catalog p99 was 3 ms. We kept 4 ms, since a node may have a single core.

`bench no-catalog --quick` kills the members between a prepare and its publication. At 5,000 lookups a second it refused 0.65 and 0.72% during additions, all of them in doubt, and 22% during the removal or change of address of a provider with a 64th of all hashes. Three runs missed the target of 1% through single slow seconds: 1.7% at that rate, and 2.5 and 3.1% at twice it. The machine's load average was 50 to 190 then, and runs with the catalog up had such seconds too. Two more runs, with the 4 ms gap, gave 1.24 and 0.98%, of which 0.72 points were refusals.

## Not built

A step is atomic, so the least that can be in doubt is one step. At 2 MiB that is 75,000 new entries, which by arithmetic touch 1.8% of the buckets of a 64-million-hash index, and next to none of the real one. Steps of 1 MiB would halve that. In `bench ingest --quick`, in turn, they took 3.89, 3.50 and 3.84 CPU seconds a million hashes, against 3.49, 3.82 and 3.23. We left the size as it is.

A group whose node dies or restarts during the outage stops. Two nodes would do if no name could ever run twice, and a restarted one could take part if disks were never rolled back. We promise neither.
