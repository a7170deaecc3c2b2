# The stated limits that could lose data or give a wrong answer

[The promises](../docs/promises.md) have exceptions. This goes through those that are not merely waits or errors.

## A machine that is paused with its clocks

A node that wakes with its clock where it stopped believes its lease. That lasts until [the catalog's next notice](bugs/woken-node-ignores-the-catalog.md), or 2.5 s at most.

**No rule at the node can mend it.** Its memory, disk and clocks are the same after a pause of an hour as after none, and so is the lookup that arrives. It must hear from another machine between the lookup's arrival and its answer.

| Option | Verdict |
|---|---|
| Ask the catalog's leader for every batch of lookups | Built, in three lines. With the members frozen, the demo cluster then answered 0 of 5 lookups, where it answers all. Every election would stop every lookup, and all 250,000 a second would wait on one process. It breaks two promises to mend one, so we undid it. |
| Ask a peer of the group for every batch | It would keep lookups going without the catalog. [We once did that](peers.md#peer-leases-in-place-of-a-question-for-each-batch) while the catalog was away, with both peers, and 72% of lookups took over 40 ms. One peer was not tried, and a group's last node would still need the leader. |
| Have askers compare their clocks with the node's, and demand a fresh lease of a new connection | Not built. It needs a new lookup protocol, so the released clients would stay exposed. |
| Have askers state the newest position that they know to be published | [Built](positions.md). |
| Count the wall clock too | Not built. It is set right only seconds after the pause, if at all. |

Our first try at the first option changed nothing: a lookup in doubt is decided without the leader if the lease allows, and we had forgotten that.

**What is left.** The woken node still answers from the past if its asker knows of no publication since the pause:

- An app, a relay, IPNI's own reader or a client of protocols 1 to 3 asks the paused node's own URL, about that node's own shards. Such a request states nothing.
- A Go client asks that node, and has had no frame from another server, and no update of its records, since the first publication that passed the node over. A new client and `hushdex find` are like that.
- A front has heard of that publication neither from the catalog nor from another node, as when it was paused on the same host.
- An asker has forgotten its position, since every server that it asked has refused it for 3 s. A whole group that was paused and is cut off from the catalog can outlast that, by peer leases, for the rest of its 35 s.

`TestKnownIssueANodePausedWithItsClockAnswersFromThePastIfItsAskerKnowsNoBetter` shows the wrong answer in the simulation.

A suspension that the kernel knows of is counted, and so is a process that is stopped or starved.

## The others

| Limit | Why it stays |
|---|---|
| A majority of the catalog and two nodes of a group lose the same changes | The third node stops all lookups as soon as it reports. Until then no running process has a trace of them. Waiting for every node after every restart would let one dead node stop the index. |
| Two hashes have one 96-bit key | Among 60 billion hashes the chance of any such pair is 2 in 100 million. A reader gets an error, unless one provider has both in one context. A longer key is a new lookup protocol and a reindex. |
| An entry that is not a multihash is dropped | No lookup can name it. |
| The operator hides, skips, forgets or forces | Each is the operator's explicit word, and status shows what it left out. |
| During `provider import`, content reads as absent | None of it has been acknowledged here. The command says when the index is ready for readers. |
| An operator can forge a record | Providers sign advertisements, and a reader of one entry cannot check that signature without the chain. The promises are for honest processes. |
| An answer leaves out older contexts | It says so, keeps every provider, and gives them all on request. |
| A fork undoes nothing | The abandoned branch was acknowledged, and the provider has not removed it. `provider reset --forget` drops it. |
| Helia and go-libipni's reader hide some errors | Only their code can mend that: see the bugs of [the journal's index](bugs/README.md). |
