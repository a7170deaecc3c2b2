# The log remembers removals for go-libipni's reader

**Problem.** That reader asks `/metadata` for each context after it has the entries, and takes any failure for a removal. So a removed context must answer for 70 s more. Nodes kept such records in memory, and asked each other for those that they had not applied themselves. Three bugs were left:

- If all three nodes of a shard's new group restarted, nobody named its former owners (`tools/restarted-successors-forget-removals`).
- If every node that had applied a removal restarted, it was gone (`tools/power-cut-forgets-removals`).
- If a drained group was switched off, its silence stalled every unknown alias (`tools/drained-group-stalls-metadata`).

All three come from state that lives beside the store, and so needs its own way through every restart, move and refill.

| Option | Verdict |
|---|---|
| Save the removed records and each node's history of slots | It mends restarts, keeps the search among nodes, and does not help a drained group. |
| Also copy them with a slot | A second copy protocol. It cannot carry a rebuilt provider, whose records are a view of the whole store. |
| A move ends only once its target has had the slot for 70 s | No new message, but every move and repair is slower, and a power cut still forgets. |
| Ask the catalog about an unknown alias | The ingest side would see lookups. |
| Read the last 70 s of the log again | A large context's removal does not carry its record, and a swap carries none. |
| **The ledger leaves a tombstone, and removes it later** | Chosen. To nodes it is ordinary data, so restarts, moves, refills and the archive need nothing. |

Only the last was built. [An earlier entry](removed-metadata.md) turned it down for a swap, because it "needs a third state of a provider in every format". That was wrong: a hidden provider with an empty record is such a state, and readers' copies already take an empty record for an absent one.

**How it works** (`ledger/tombstone.go`, format `ipni` only):

- A removal makes a new small generation with the context's last metadata and no entries. Only the group that has its alias stores it. If the context returns, that step removes the tombstone, so an alias never has two.
- A swap *retires* the provider's old number. A node answers from the last retired number if no shown context has the alias. Hiding the provider, as a denial does, removes its retired numbers in the same step.
- Upkeep removes both once the leader says that their position is settled. That now takes 70 to 80 s, where it took 60 to 120. No clock decides an outcome, and an election only makes them last longer. After a backup they stay until a worker runs, so that no step moves the nodes past it.

**Cost.** In format `ipni`, a removal takes a generation number, a row and a later step, and a new context takes one more read of the table while any tombstone exists. A swap pins no files any more. Format `compact` pays nothing. The effect on the rate of ingestion was not measured.

**What failed: full disks.** We had reasoned that a removal frees more than its tombstone takes. It does, but later. On three full disks of 96 MiB, 22,000 removals were still not acknowledged after 200 s, where the last release took 85 s for 20,000: the tombstones had filled the disks, and the step that drops them could not be logged. So while a group needs a node that has under four reserves free, the leader logs that removals of contexts leave none. They then took 162 and 87 s, against 85 and 86 s for the last release, and 42,000 small ones took 15 s against 17 s. All runs were on shared cores.

| For a disk that is short of room | Verdict |
|---|---|
| Removals wait until earlier tombstones expire | Built, and no bound works: see below. |
| Refuse `/encrypted/` | A disk can stay that full for weeks. |
| A restarted node fails `/metadata` for an unknown alias | The reader takes an error for a removal too, so it would miss the same content. |
| Leave a tombstone only if the provider has lately added something | The provider that has just filled the disk is the one that removes. And content can move between providers, so any provider's addition would have to count. Additions and removals would then take turns of 70 s. |
| Fall back to the nodes' memory | Chosen. It is no worse than before. |

The bound was tried as a throwaway patch: admission held a step of removals while the tombstones of the last 75 s came to more than it. The script needs 20,000 to 22,000 removals, or about 45 MB of tombstones, within 200 s. All ran on shared cores:

| Bound | Tombstones let in | Outcome |
|---|---|---|
| 1.5 MiB, an eighth of the reserve | 4.9 MB | Too slow: about half an hour for all |
| 6 MiB | 19 MB | Too slow: about 8 minutes |
| 16 MiB, the least that could be in time | | The logs filled and never recovered, in three runs of three. One had begun with two disks wholly full. |
| None | | The logs never recovered. |

A second throwaway patch paced removals by measured room, with tombstones always on. A full node spent its reserve without waiting for a map. It reported its free space, with any unspent reserve, less what it had yet to flush. A step of removals went in only if a majority would still have more than a floor. The script's removals then took these times, on shared cores. "Stuck" means not acknowledged in 200 s.

| Disk, reserve | Floor | Large contexts | Filled until additions stop |
|---|---|---|---|
| 96 MiB, 12 MiB | No patch | 87 s | Not run |
| | 3 MiB | 114 s (small contexts: 16 s) | Stuck |
| | 6 MiB | 91 s, stuck | Stuck twice |
| | 9 MiB | 103 s, 136 s | Stuck |
| 48 MiB, 6 MiB | No patch | 7 s, 80 s | Not run |
| | 1 MiB | 178 s, stuck | Not run |
| | 3 MiB | 116 s | Not run |

The first three runs all held, which misled us. The stuck ones were not merely slow: 200 s is time for two rounds of expiry, yet each ended with a majority at 3 MiB free or less. They had also spent reserves that `group add` needs. No floor was kept, since flushes and merges take room without asking admission.

The likely cause is read from the planner, and was not isolated. **A tombstone lasts 70 s, but its room comes back only through a merge.** A merge needs about 8 MiB, and one that does not fit is tried again in place of any smaller one. From a store of 128 GiB on, one merge reads more than the largest reserve holds, so this is not only a matter of small disks. Pacing therefore needs a store that can give that room back with none free, such as by keeping tombstones in files of their own that are deleted whole. It also needs a second reserve, so that the one for a new map stays whole.

**So the old way is not deleted,** which had been the aim. A cluster under rules 6 needs it too. Nodes always keep removed records in memory, and ask each other only while the leader says that some recent removal has no tombstone. In that state the three bugs remain. A store that kept a dead generation's record in place would need no room and no fallback, but it is a change of the store's format.

**Two later tries.**

- A restarted node could refuse `/encrypted/` for 70 s. That protects nobody: the reader at risk had its entries before the removal, and so before the restart. Not built.
- [An orderly stop now saves the removed records](bugs/restart-forgets-removals.md). A crash still loses them. To cover that, each flush would have to save them first, on the disks whose removals never recovered above when tombstones took that room. Keeping the write-ahead log for 70 s takes the same room, and lacks a large context's record.

**What a model that did not write the code found.**

- The gap was wide: one node with under an eighth of its store free stopped tombstones everywhere. Now a group must need a node with under 1 GiB for its majority.
- In that state a retired number's record hid a later removal, so `/metadata` gave metadata from before the rebuild. A rebuild also made nodes forget an earlier removal.
- A denial left the retired number of a provider that a rebuild had emptied.
- A reindex kept the rows, whose positions the new log might never reach.
- Tombstones did not count toward the unpublished bytes. With 1 MiB more than four reserves free, 15,000 removals took 79, 8 and 6 s before that was mended, and 5 to 8 s in four runs after it. That is too few to show a gain, and disks of 96 MiB still fill for a moment, since a node measures once a second.
- The script of full disks sometimes fails without tombstones, as it did in one run of three on ab2859b0. If additions have left a majority no room to log, no removal can be logged either, since the reserve is only for a new map. `MODE=full` shows that, and is open.
- Left as it is: a leader that is elected within 70 s of tombstones' resuming does not know that earlier removals lack them. And elections less than 70 s apart put off every expiry.
- Restores from the archive, with `--until` and with `--reindex` held (`tools/restore-meets-tombstones`).

**Tests.** The three scripts, `TestTombstonesStopWhileANodeIsShortOfRoom`, `catalog/removals-free-a-full-group`, `TestARemovedContextKeepsItsLastMetadataUntilTheRemovalIsSettled`, `TestAContextThatARebuildDropsKeepsItsMetadataUntilThatIsSettledOrItsProviderDenied` and `TestTombstonesAnswerOnANodeThatHasCopiedThemAndRestartedWhileNoOtherRuns`.
