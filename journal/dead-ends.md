# No dead ends

**Problem.** A `group add` whose three new nodes were lost stopped all acknowledgements, since a round waited for a majority of every group in the map. `drain` refused because shards were moving, and `replace` because no node of the group was complete.

## Who a round waits for

A round now waits only for groups that own a slot at its target, and for those that are just giving up their last. Two other rules had leaned on the old one without saying so:

- **Vouching.** A new leader trusts its log once a majority of some group agrees with it, because that group had every publication. A group that owns nothing no longer has. With the ownership check taken out, both seeds of the scenario (a stalled move, its targets and one owner down, then every member rolled back) gave wrong answers.
- **Claiming the lead.** A follower took over when a majority of any group could not reach the leader. For a group that owns nothing that is an election for no gain.

## Cancelling

`group cancel` is the hand-over with the other outcome: a moving shard stays with its owner, and groups left with nothing are dissolved. Shards that have passed stay passed, so shares can end up uneven, and `group balance` was added for that.

One moment cannot be cancelled: the hand-over is in the log but not published. The old owner fetches no entries for the shard past that map, and its store drops the shard when it passes it, so a later map cannot give the shard back. Making that possible means letting nodes skip a map, which touches every rule of the replica. It was not built. The first guess was that losing the new group then is as bad as losing it a moment later, and needs a reindex. That was wrong: the old owner still has the shard at the published position, so two nodes with the lost names and empty folders copy it, and the round ends. Spares cannot, since a node copies only by a published map. Status and `group cancel` say this.

## Every wait

The list is in docs/operations.md. One wait has only a costly cure: with all three disks of an owning group lost, the whole index is rebuilt. Rebuilding one group's slots would still read every chain, since a provider's hashes fall in all slots, but could keep the other groups serving. It was not built.

A false alarm while testing: a scenario seemed to hang with nothing stalled. The simulation's watcher confirms advertisements more slowly than providers make them, so "acknowledged" lagged for ever. The scenarios now look at the published index.

## Cancelling a hand-over after all

We had thought that this needed nodes to skip a map. It needs only one more map. The hand-over now names the former owner, which goes on following the shard as a move target would. Once that is published, the leader proposes a map that releases it. Until then `group cancel` hands the shard back, and nodes pass through both maps as through any others. The replica did not change.

We first tried to say this with the fields that a shard had, by making the former owner the move target. After publication a new leader could not tell that from a move back. Keeping it in the node instead, by fetching a lost shard until the loss is published, would have needed the store to hold slots that its own map denies it.

Two things came with it:

- Handing back dissolves the new group. If it is the *former* owner that is lost, that would throw away the only copies, so the order is refused until a majority of it is up and complete.
- There are now more maps, and an order that arrived while one was being committed was refused with "try again". It now waits for that map.
