# Reading without the catalog

Superseded by [terms](terms.md), and then by [the panel](panel.md).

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

## Peer leases in place of a question for each batch

On 72 one-core machines, 72% of lookups took over 40 ms while the catalog was away. Each batch waited for a question to both peers, so a node handled up to 2,000 more messages a second (250 questions, each to two peers, with replies, and as many from them) where a message costs 100 to 300 µs. A slow peer slowed its whole group.

| Option | Verdict |
|---|---|
| Ask less often, every 10 to 20 ms | Not built. It trades messages for waiting, and a slow peer still stops all three. |
| Peers send their positions unasked | Unsound. A message that was sent before a lookup arrived says nothing about the time of the lookup. |
| A peer undertakes that its word will count for nothing more during the next second | Built |

The first design had no clock, and we had counted that as a merit. But the leases already assume that clocks agree in rate, so it bought nothing that the promises could use. A lookup now costs no message and no wait, and a node sends about seven requests a second.

Three things had to be decided:

- **Where the undertaking bites.** A node could put off its answer to a prepare. But the round waits for every leased node, so each restart would stop acknowledgements. Instead the node prepares as usual and marks its report, and the leader only leaves it out of majorities.
- **Restarts.** A process does not know what its predecessor granted, so it marks its reports for its first 1.1 s. That is why a peer lease is 1 s and not the 2.5 s of the catalog's.
- **Who grants.** If any request were granted, one node that is cut off from the catalog would stop publication for ever. So only a node that misses the catalog too grants. We removed the old questions altogether, so a node that alone cannot reach the leader now refuses, and its two peers answer. Before, it could answer by asking them.

## Two of three

At 1,000 machines some node is usually dead, and its group refused everything without the catalog. Two nodes cannot simply go on: the third may be alive on the catalog's side, and make a majority with a second process of one of their names, or have both replaced by spares.

| Option | Verdict |
|---|---|
| The two agree between themselves that the third is gone | Unsound. The catalog does not know. |
| The leader infers it from the lease holders in the log, with no new record | Not built. It would have to assume a pair wherever one might exist, so after a power cut a group with one machine missing would never acknowledge again. |
| The log marks the *third* node as out, and it counts again once one of the other two names has heard | Unsound by reasoning: a second process of one name can do the hearing. |
| The log names the two *processes*, and every publication needs one of them | Built |

The last is one more condition on a round, and needs no rule about the third node or about replacement. Its price is in how a pair ends when both processes are gone, since the catalog cannot tell dead from cut off. It takes a new process under both names, or under one with the other replaced. So one sequence that used to mend itself now waits: a node is down, both others stop, and only one of them returns along with the first. Lookups go on then, and status names the cure. We did not keep a standing pair in healthy groups, which would have covered a third of the deaths *during* an outage, because that sequence would then be any power cut with one machine missing.

A node that dies during the outage, or in the 3 to 4 s before it, still stops its group.

**Checks.** A Promela model has peer leases, a pair, restarts, one name that runs twice, and in place of that the replacement of two names. With two steps it did not finish in 200 s. With one it has 39 million states and no error, and each of seven shortcuts fails: no condition on rounds, counting a node that grants, no wait after a restart, ending a pair on one new process, telling of a pair before it is committed, joining a pair after leaving it, and taking any process of the partner's name.

The simulation then found what the model lacked, at seed 16 of a scripted run. As a partition healed, the first process of a name reported just before its partner did. For that moment the name seemed to be at its usual address, so the partner was replaced, and the second process's word ended the pair. A name now counts as having a new process only while the paired one is silent, and any second address stops automatic replacement, whichever process reported last.

## Less in doubt

At full size `no-catalog` gave 3.63%, with 172,000 new keys in doubt. We had blamed the size of a step, but one step is 75,000. The leader went on preparing further rounds while the first publication could not commit, until the chain's whole share of the log was in doubt. A round is now prepared only once the one before is published. Fetching it still overlaps.

That leaves one step, or 1.8%.

| Option | Verdict |
|---|---|
| Steps of 1 MiB everywhere | Not built. It gives 0.9% at this size only, and costs every bulk load about 7%. |
| Withhold only the keys in doubt, and answer the rest of the bucket | Not built, although the protocol can already withhold a key. It would refuse next to nothing during additions, and under 2% in place of 22% during the removal. But the error says "try again", and an application that does so tells an honest node which candidate it wanted. A refusal must be the same for the whole bucket. |
| While there are readers, a step and a round add at most an 8,192nd of the index | Built. It costs nothing in a first load, or at the real size, where a step is a far smaller share already. |

With 2^25 hashes and 10,000 lookups a second, 770 of 200,000 were refused: 0.39%, where the arithmetic gives 0.39.

A removal or a change of address cannot be cut up, since it is one record. With a 64th of all hashes it touches 22% of buckets of 16 keys, and that is what is refused.

**The price was too high.** The lab's `source-dies` is exactly the sequence that we had let wait: a node is down, it returns, both others are killed, and one is restarted. It failed, with nothing acknowledged for a minute. We had taken the sequence for rare, but it is any second fault during a repair. A process that has the paired one's address and started on a folder with shards now counts as its restart, and ends the pair. An address alone would not do, since an orchestrator gives a lost machine's DNS name to an empty replacement while the first may still run. So that the address means something, the map does not move a paired name. What is given up is a second process with both the address and a copy of the folder, together with a partition that keeps the pair running and lets the third node return. The model does not have this rule, whose soundness is that assumption.
