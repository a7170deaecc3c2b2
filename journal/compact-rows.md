# Compact rows

## The problem

A live context took 399 bytes of a member's table, measured on 6 million uploads: 800 GB at the target of 2 billion, on every member, and in every copy and backup. The goal was 250. About 136 of those cannot shrink: 32 bytes of context ID, 32 of entries link, and some 72 of metadata, which is random in the lab's workload.

## Before and after

`BenchmarkTableOnDisk` applies 600,000 advertisements like the lab's uploads, lets upkeep finish, and compacts the table. That gives the old rows 354 bytes and not 399, because the sweep has caught up, and four chains' peer IDs compress better than many. Each figure is from one run, which is deterministic.

| Bytes on disk for each live context | 292cd116 | 22744b01 |
|---|---|---|
| Advertisements | 128.2 | 40.4 |
| Contexts | 223.0 | 195.0 |
| Samples and removals | 2.7 | 2.7 |
| Links that only [deletion](deletion-queue.md) needs, besides 12 bytes in each context | | 1.9 |
| All | **354.1** | **240.3** |

The changes were built together, since each format needs a migration. This is what each takes off an upload's rows before compression, by counting fields:

| Change | Bytes |
|---|---|
| The provider's number stands for both peers. One row for each number lists them. | 78 |
| An advertisement's row has its context's generation, and not its ID | 37 |
| Its key is 12 bytes, and not the CID's 37 | 25 |
| Fields that are nearly always zero are behind flags | About 9 in an advertisement, and 18 in a context |
| A small context's peaks are just its keys, and its sketch has a fixed width | About 13 |
| One byte stands for the prefix of an entries link | 6 |
| The context names its first advertisement | −12 |

The applier also writes 262 bytes for an advertisement in a step of 64, against 424.

## Short keys

Two advertisements with one key would make the second read as applied. The key is the first 96 bits of SHA-256 over a salt and the CID. The salt is derived from the sealing secret in the first step, and then kept in the table, because queries have no secret and a restore may change it. Keys never leave the ingest side. So a provider cannot search for a collision, and the chance of any among 4 billion rows is 1 in 8 billion. The index's own keys are as long.

| Option | Verdict |
|---|---|
| The first 128 bits of the CID's digest | Rejected on paper. A provider could make a collision with 2^64 hashes, and an inlined CID has no digest. |
| 128 bits with a salt | 8 bytes more for each context, since it has a copy. It would matter only if the secret leaked, and then a provider could make two of its own advertisements collide with 2^48 hashes. Against another's, it would have to foresee a signature. |
| A short key, with the rest of the CID in the value | Exact, and saves nothing. |
| Short keys for marks too | Rejected on paper. Marks are few, but for a backlog's, and every reader of them would need two paths during the migration. A small space leads from a key to its CID, for the marks that must go with their row. |

Queued advertisements keep their marks, so their status is as before.

## What needed the context's ID

Status needs it for an advertisement that has lacked its entries, and such a row keeps it. It also asked whether a given-up refetch had left a context short. It now finds that from the context's debts, which are stored by generation, and from a small row that says when one was last paid. One answer has changed: an advertisement of an earlier life of a context no longer reads as `skipped` because a later life lacks entries.

## The migration

The rise notes that the table has old rows. Once that is settled, upkeep goes through them, 256 in a step, so the log decides each step. It rewrites each row and its context, and links or queues the row. It then indexes marks and samples, and drops the stale ones. Until it ends, a lookup of an advertisement tries both keys, and a write deletes the old one. A backup from half way is an ordinary table with the pass's place in it.

A rebuild that began before the rise has old rows in its draft. They are rewritten as they are merged. Meanwhile an advertisement can have a row of each kind, one from the draft and one void. So "the new key wins" would be wrong: the one that is not void wins. For the same reason nothing is deleted until the migration has ended, or a void old row could come to light.

## The proof

Table writes differ now, so the [tapes](ledger-tapes.md) were compared on outcomes and replies alone, with throwaway edits to both builds. Each comparison had 80 generated tapes, and 40 that go on from tapes of ab2859b0, during the migration.

| Comparison | Differences |
|---|---|
| Neither build deletes anything | None |
| Each deletes all that it can in every step of upkeep | Five tapes at first. Four had a queued mark that outlived its advertisement's row, and those marks are now indexed too. In the fifth, merging a draft takes one more step, as it has more rows. |

Another 379 tapes of the second kind gave seven differences, and each was traced. Four were that extra step, and went once both builds merged a draft at once. In two, a chain that may not speak for the provider had marked the advertisement as queued, and that mark now stays after the row. Anyone could make it again. In one, a rebuild had voided a row while it waited in the queue, so it is deleted later than before, which only stops replays for longer.

CI checks that no status or verdict changes between the steps of a migration, on the 129 tapes of ab2859b0.

A real cluster that ab2859b0 had loaded with 34,395 advertisements was also migrated, idle, at about 250 rows a second. All three members were killed after a third of it, and all processes stopped again later. In the end each member had the same number of rows in every space, and passed [the audit](deletion-queue.md#how-leaks-are-caught). Its ledger's keys and values went from 15.1 MB to 9.6. No larger table has been migrated.

Two new key spaces first took letters that were in use. The tapes found one, by a row that would not decode. A test now compares all the letters.
