# What an upload costs the applier

## The problem

One goroutine on each member applies every step, so it limits ingestion however many cores there are. An upload took it 62 µs in a large step, and 300 to 380 µs in a step of its own. Sealing the context's record, about 4 µs, is the only part that cannot go.

## Where the time went

This is a profile of three real members in `many-chains --quick`, after [compact rows](compact-rows.md), on four cores of a busy machine. The applier took about 300 µs an advertisement, with its announce.

| Part | Share |
|---|---|
| Pebble's `Get`, nearly all of rows that never change or that the chain's last step wrote. The rules alone took 9%. | 26% |
| Inserting into the memtable | 17% |
| Allocation | 16% |
| Decoding | 8% |
| One scan, for waypoints that were not there | 6% |

We had expected the provider's row, of 1.3 kB, to be most of it. But `BenchmarkApplier`, whose table is a map, shows that all of the ledger's own code takes only a quarter of that time. The rest is the table, and code that runs with cold CPU caches.

## The changes

`BenchmarkApplier` gave these, for one advertisement in a step and for 64. Each line includes those above it. The [tapes](ledger-tapes.md) gave the same outcomes, writes and replies before and after the last four, on 200 tapes, once both builds wrote no waypoint in a step that reaches its head.

| | One: µs (range) | Allocations | 64: µs each (range) | Allocations each |
|---|---|---|---|---|
| 292cd116 | 76 (55 to 86) | 217 | 22.0 (17.7 to 25.1) | 72 |
| Compact rows (22744b01) | 84 (58 to 100) | 235 | 21.6 (17.8 to 26.9) | 77 |
| Lists are decoded in place, and numbers in one loop (5f259c81) | 57 (55 to 77) | 223 | 22.5 (17.5 to 26.6) | 75 |
| A step's writes share a buffer (9afade1c) | 76 (61 to 80) | 199 | 23.2 (19.8 to 26.8) | 64 |
| A few keys do not visit every region (b83a020e) | 65 (50 to 71) | 187 | 22.5 (18.9 to 22.9) | 52 |
| No scan for waypoints without a walk (607bebb9) | 67 (56 to 69) | 183 | 20.8 (16.4 to 23.8) | 52 |

The times are medians of five runs on a busy machine, and **they show no gain beyond their noise.** The counts are exact. A step of one also makes two scans in place of three. An advertisement in a large step asks the table for two absent rows in place of three.

Two more changes are in the table's writer, which that benchmark leaves out:

- **It keeps the rows that it has lately read** (5d7b7196), in two halves of 32 MiB. It need not know which rows matter.
- **It also remembers what it has deleted** (3f0118f7). With only the first change, `Get` was still 25% of the applier. Meanwhile announces had begun to ask for marks that had just been deleted, and that was over half of it. Pebble's `Get` of a deleted key goes on through every level, and the filter cannot forget a key.

**Neither has been shown to save time.** The profile after the first had the same total as before, 2.9 s for 3,200 advertisements on three members, but it also had those new reads. The second was not profiled. To measure them, revert each, and compare the time under `tableDB.update` in the members' profiles from `hushdex-lab bench many-chains --profiles` on a quiet machine.

`Ledger.Reads` names the cold rows that a step will read, so that a member can read them ahead. It cannot name a new sample's neighbours, since which keys are sampled depends on a generation that the step has yet to give. That leaves one seek for 4% of uploads.

## Not tried

- Writing the globals once for each batch of steps, and not for each step. It would gain only when the applier is behind.
- Decoding steps and sealing records on other cores, ahead of the applier. They are a quarter of a large step.
- The leader's queries read the same rows from snapshots, and spend 43% of their time in `Get`.
