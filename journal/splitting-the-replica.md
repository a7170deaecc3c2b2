# Splitting the replica

## The problem

`Replica` had 138 methods in 28 files. Any of them could reach any field, and most reached into a `disk` that embedded six more structs. Of the 202 references between the package's files, 112 ran backward. Leases are to be replaced, and repair is to read from an archive, and neither had a boundary.

## What was built

Eleven packages, listed in [the architecture](../internal/README.md#a-nodes-parts). They are split by lifetime. What belongs to the process (`contact`, `lease`, `readindex`, `probe`) outlives the data. What belongs to one copy of the data (`follow`, `repair`, `health`) is dropped with it, under `disk`.

| | Before | After |
|---|---|---|
| Methods of `Replica` | 138 in 28 files | 37 in 4 files |
| Most methods of any other type | | 32 |
| Backward references in `node/replica` | 112 of 202 | 2 of 61 |
| The same inside `disk`, `repair`, `lease` and `follow` | | 1 of 43 |
| Lines, without tests | 5,014 | 6,211 |

The references were counted by a tool that draws which file uses which, with a package as one box. The lines grew by imports, constructors and the comments of exported names.

- `lease.Holder` gives lookups four numbers, its `Limits`, and knows the data through three methods. Pairs, peer leases and terms are all behind it.
- `repair.Repairer` never touches the store. It returns a `Write` or a `Restart`, and asks a `Source` for each page. Its own test fills an empty store from a source that is no node.
- `health` has no `loop.Env` at all: it is given errors and the time.

| Option | Verdict |
|---|---|
| Move the methods to packages, behind one interface to the node | Not built. That interface would have had some 40 methods, and no package could be tested without the rest. |
| Machines that return lists of messages, as Raft's `Ready` does | Only for writes to the store, where one writer must choose between several. `loop.Env` already makes sending deterministic. |
| An interface for the catalog in each package | Not built. `contact.Catalog` is small, has no side effect but sending, and a test makes a real one in a line. |

Renamed on the way: note to manifest, duties to assignment, stand-in to placeholder, known marks to history, acquittal to recovery, condemned to fatal, patience to extra wait or grace.

## Was behaviour unchanged?

The simulation hashes every message of a run, with its time and route. We printed that hash and the count of events for 535 to 540 runs, which were all of its tests and 60 more seeds of the random ones, before and after each of three steps. Every one was the same. That needed each machine to draw its random numbers and start its jobs in the old order.

Two differences are known, and no run showed either. A failed import is forgotten as soon as no slot is missing, which may be half a second earlier. The free space for the reserve is asked of the data's folder, and not of its parent.

The comparison also showed one seed failing on both sides. A node that was killed while it made a new store on a full disk could not start again, and needed a supervisor. It now runs on a placeholder until there is room, as it does for data that cannot be read.

## What a lookup costs

A lookup makes the same calls as before, and none through a new interface. A reading is still one allocation. It grew from 384 to 416 bytes at first, and has 352 now that it leaves the lease's limits behind. `BenchmarkAnswers` took 4.8 to 8.3 µs a lookup before and 6.0 to 6.8 after, in three alternating runs on a busy machine, which is too noisy to show a small difference.
