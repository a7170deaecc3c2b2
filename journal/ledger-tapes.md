# A test that can prove a split of the ledger

## The problem

The ledger is to be split with no change of outcome, and a copy of it has been frozen for rules 6. Its unit tests were written for bugs, and the checked-in recordings had 1,069 steps, none under rules 6. A review dropped 24 random operands of `&&` and `||` from ab2859b0's ledger, one at a time, to see what a replay would notice. We kept those 24 as the measure.

| Evidence | Caught, of 24 |
|---|---|
| Outcomes of the unit tests' logs, which is what members compare (the review's figure) | 7 |
| Table writes and replies too (the review's figure) | 14 |
| All three, on 1,500 generated tapes alone. Only 17 of the changes were tried. | 13 of 17 |
| With two more moves in the generator, and tapes of the unit tests, the simulation and real processes | 22 |
| With 600 tapes that go on from old releases' tables | 24 |

Each row was tried only on what the one before had missed or left out. The generator was improved while we looked at the survivors, so 24 of 24 flatters it. A fresh sample is [below](#a-fresh-sample).

## Options

| Option | Verdict |
|---|---|
| Record each call with the rows that it read | Rejected on paper. It needs no table, but a split may read other rows. |
| Record inputs and results together | The review's prototype. A real member answers queries from snapshots while it applies steps, so its results cannot be replayed. |
| Record only inputs, and get the results by playing them on the earlier build | Built. Any process can record, and a query may land anywhere on the tape. |
| Link both ledgers into one test | It needs a second copy of the source for every comparison. Two builds and a folder of results do the same. |
| Mutate recorded steps | Rejected on paper. Each step carries its chain's token, so one change makes all later steps be refused. |
| A sloppy worker that asks the ledger what to do, and sometimes does otherwise | Built. 300 tapes cover 88% of the ledger's statements. |

Writes are compared by their net effect on the table, so a split may reorder them, or drop one that changes nothing.

## What the survivors needed

- **A skip on a list** needed the operator to act on a chain just after it starts to wait. Chosen at random, the two almost never met.
- **A run on an op that takes none** is a step that no worker sends.
- **Two conditions about rebuilds that an upgrade began** cannot be reached from an empty table under today's rules. `generate --after` goes on from the recordings of f9691e9.

## Freezing rules 6

Rules 5 had been kept as 26 branches on the version, inside the live code. Rules 7 delete whole mechanisms, and the ledger is then to be split, so branches would have kept every old guess in the way. We copied the ledger to `rules6` instead, without its client and its restores: 11,100 lines that nobody need read. It also answers queries, since old workers go on until the cluster version rises.

3,690 tapes of ab2859b0, with 413,323 steps and 3.3 million queries, give the same results in the frozen copy. CI checks 129 of them.

## A fresh sample

`plant --seed 7` then chose 24 other changes in the ledger of rules 7. Generated tapes alone caught 18. The run had no recorded tapes, and few that go on from them, since `generate --after` stopped at a tape of ab2859b0 that had not been settled.

| Survivor | What it needs, by reading |
|---|---|
| `erased.go`, twice, and `provisional.go` | Rows that only old releases wrote |
| `overflow.go` | More announces than its ring holds |
| `list.go`, `missing.go` | Not traced |

So before a split, record all the sources in [the instructions](../test/replay/README.md), and plant changes in the files that it moves.
