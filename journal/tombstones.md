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
- Upkeep removes both once the leader says that their position is settled. That now takes 70 to 140 s, where it took 60 to 120. No clock decides an outcome, and an election only makes them last longer. After a backup they stay until a worker runs, so that no step moves the nodes past it.

**Cost.** In format `ipni`, a removal takes a generation number, a row and a later step, and a new context takes one more read of the table while any tombstone exists. Nodes no longer read removed records, and a swap pins no files. Format `compact` pays nothing. The effect on the rate of ingestion was not measured.

**What is not deleted yet.** A cluster under rules 6 has no tombstones, and must be no worse off during its upgrade. So package `recall`, `replica/removals.go` and the removed contexts and former views of `replica/disk`, about 750 lines, still run until 70 s after the rise. They go when rules 6 do. A node that starts in those 70 s does not ask for removals from before the rise.

**Tests.** The three scripts, `catalog/removals-free-a-full-group`, `TestARemovedContextKeepsItsLastMetadataUntilTheRemovalIsSettled`, `TestAContextThatARebuildDropsKeepsItsMetadataUntilThatIsSettledOrItsProviderDenied` and `TestTombstonesAnswerOnANodeThatHasCopiedThemAndRestartedWhileNoOtherRuns`.
