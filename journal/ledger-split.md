# Splitting the ledger

## The problem

The ledger is where ingestion must get faster, and it was one package of 72 files. A review of ab2859b0 sorted those into twelve jobs, and found that 42 of the 66 pairs called each other both ways. Any file could write any field of a chain, and 19 did. Whether a step was for the live chain, a list or a rebuild's draft was tested in 55 places. A change such as a deletion queue would have had to be checked against all of it.

The split was to change no outcome, row or reply. [Tapes](ledger-tapes.md) were the proof.

## Before and after

The figures leave out tests, the tapes and the frozen rules. "Before" is d7baff1d. A small `go/types` program counted them. "After" lacks the type of operator commands, which has moved to `catalog/operator`.

| | Before | After |
|---|---|---|
| Packages | 1 | 21 |
| Pairs of jobs that call each other both ways | 42 of 66 (the review's count) | None; the compiler forbids it |
| Pairs of files that do | 79 | 26, each within one package |
| Methods of `tx` and `state` | 334 | 35 |
| Fields of `tx` and `state` | 41 | 26 |
| Fields of `Chain`, the largest row | 22, with 87 leaves | 7 parts, with 89 leaves |
| What writes a `Chain` | 19 files, any field | 18 files in 5 packages and the decoder, each its own part |
| Tests for live, list or draft | 55 | 6, and one switch that picks the `Reading` |
| Lines | 12,173 | 14,425 |
| Lines without imports, comments and blanks | 9,051 | 9,894 |

The code grew by 9%, where the review had expected nothing. Each package now has its own functions for the events that concern it, and the three readings repeat some signatures. `Chain` is no smaller, because its bytes were to stay.

`BenchmarkUploads` does an announce, two queries and a step on a table that is a map. Old and new ran in turn, seven times each, on one core of a quiet 32-core machine. The times do not differ beyond their noise. The lab's `uploads` was not run.

| Uploads in a step | Before: median (range) | After | Allocations |
|---|---|---|---|
| 1 | 177 µs (168 to 227) | 176 µs (166 to 195) | 697, now 670 |
| 64 | 2.07 ms (1.82 to 2.31) | 1.96 ms (1.81 to 2.32) | 7,782, now 7,689 |

## How the cycles were broken

- **The caller does the calling.** Adding entries used to pay a debt and compare a draft's context, and paying a debt added entries. Now `content` only adds, and `reading` calls it, `refetch` and `rebuild` in turn. No package takes a callback for an event.
- **Large merges became events.** The swap of a rebuild, a reindex and a change of policy each edited every job's fields in one function. They now call a `Swapped`, `Reindexed` or `PolicyChanged` in each package. A policy edit returns a `Change` that says what happened.
- **A step's notes are private.** `tx` had 12 fields, most of them maps, for what single jobs must remember during a step. `rows.Local[T]` gives a package a value of a type that only it can name, made when first needed.
- **Old data is behind one interface,** `rows.Inherited`. It is the only call that goes upward at run time, apart from two predicates that the sweep passes down.
- **Flags became states.** A provider's `Behind` and `GivenUp` are a `Gate` with four values, and `Deleted` and `Returned` an `Absence` with three. A chain's `Behind`, `Unheard` and `Awaited` are a `Phase` with four. `Sweep.Paused` is `AwaitsOpening`. The old bits are written and read at the edge.

## Options

| Option | Verdict |
|---|---|
| Move the files, and export what they need | It does not compile, with 42 cycles. |
| Break the cycles in one package (207c8ce6), then move declarations with a `go/types` tool (ff6ae343) | Built. The tool turned methods into functions, and listed each reference that went upward. After the first step it found three. |
| A bus on which packages subscribe to events | Rejected on paper. The order of calls decides outcomes, and a bus would hide it. |
| Each part of a row as a type with unexported fields, in its own package | Rejected on paper. The rules of each job read the others' fields, so every job would need two packages, one below `rows` and one above, and about 150 getters. `owners_test.go` checks the writers instead. |
| One object for each job, wired together for every step | Rejected on paper. Most jobs have no state of their own, and it would build 17 objects for an announce. |
| The review's seven states of `Entries` | They do not fit the stored bits. Stage, absence and the counts of debts vary independently, so they stay separate. |

## The proof

3,298 tapes were recorded from the unit tests, the simulation and 21 scripts with real processes, and 4,000 generated. They ran 95.5% of the rules' statements, with no difference.

That coverage showed that some rewritten code had never run: old layouts of rows, provisional branches, the switch for tombstones, and the rise of a restored table. The generator got two more moves, and 600 tapes were made from old releases' tables. Those 1,100 more tapes agree too.

The tapes found no mistake. Reading the change, before they were first played on it, found one: an announce told `recovery` before it had reset the chain, and not after.

## What is left

- `recovery.Behind` compared a chain's `Waiting` with the reason that it is barred, since only the worker knows whether it is open. We thought that a step needed a new field. But it already says that, so the ledger now records the bar itself (e5ab182e).
- **Three facts are stored only as text:** that a mark was overtaken, whose an old rejection is, and that a restore undid a rebuild. They are parsed where a row is decoded, and the rules see typed fields. The importer still parses the first two from a reply. Bits for them would not end that, since a worker also says "overtaken" in words.
- **The live rules still read three flags of old data:** `Converted`, `Erased` and `OldRejections`. That is 33 lines in 7 packages, which also carry the flags through a restart or a swap. Each read is one operand of a live condition, so a method of `rows.Inherited` would return the flag and leave the condition where it is. A second copy of `rebuild` and `history` for old data would clear them, but would repeat most of both. The migration of rows cannot clear them either: only a provider that serves its chain again can, and that may be never. Decoders also keep their branches for earlier encodings.
- **The code still says "published" for the visible position,** as the released metrics and JSON do. So the manual defines both words. Oblivious HTTP's messages are now "encapsulated" in the code too, and "sealed" only in released names and texts.
- **Messages keep the old words,** such as "order", because replies were to stay as they were.
- The ledger had nothing that served only old programs. What looks like it serves the rolling upgrade from ab2859b0.
