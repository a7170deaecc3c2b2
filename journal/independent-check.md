# An independent check

**Problem.** The simulation, the lab and their checkers were written beside the product, and share its assumptions about what can
happen. So a second harness was written from the documentation, with none of their code. It is not committed: what it found became
tests in the packages, and [docs/promises.md](../docs/promises.md) is its list of promises.

## Method

Each run is a cluster from `hushdex up`, with six nodes, in either format, harmed through signals, its folders and the admin commands.

| | |
|---|---|
| Providers | Six go-libipni publishers, each with about five advertisements a second: adds, repeats by link and in new chunks, new metadata and addresses, removals, returns, shared context IDs and shared blocks. One sends 120,000 hashes at once, one sends bursts of 60 tiny advertisements, and one fails a request in 60. A head is announced only until it gets a 204. |
| Readers | The Go client with prefixes and exact keys, directly and through each node alone; the gateway; the IPNI endpoints. Half of the lookups aim at advertisements near the last acknowledged one. |
| Record | Every advertisement, status, answer, refusal and fault, with start and end on one clock |
| Truth and order | Offline, each answer must fit one point of each provider's chain, between what was acknowledged or shown to anyone before it began and what was released when it ended. A hash that has shown may not vanish, even within its advertisement. |
| Status and errors | Nothing acknowledged is called anything else later. A failure is a 429 or 503 with `Retry-After`, or a dead connection. |
| Recovery | Within 60 s of each fault every process is ready, all is acknowledged and every node answers. At the end each replica answers alone. |
| Privacy | Every hash, context ID, metadata and address holds one marker. It is searched for in readers' traffic and in nodes' files, logs and metrics, and must be found in the catalog's. |

The faults: kills and freezes of each role, a zone and everything; a deposed leader woken with a node that believes in it; empty, older,
cloned and partly older disks, also in quick succession; flipped, zeroed, misplaced, cut and deleted files, stopped and running; full disks
with restarts; a group or a majority down; overload; growing, draining and replacing with kills; the catalog rolled back whole, emptied or
restored. It had no network partitions, power loss, cold page cache or hostile providers, and its stores held under a million entries.

## Can it fail?

Thirteen errors planted in records, such as an empty, partial, foreign, premature or out-of-order answer, were caught every time.
Four were planted in the product. Answering without a lease gave 87 violations, ignoring doubt 7, and dropping some removals 709.
The fourth, one run for two generations, gave none: the ledger has a check that refuses such a step.

One wrong answer can raise a lower bound and make later right ones look wrong. A second pass that takes bounds only from acknowledgements
tells the two apart. It showed that fault 2 below ended with its cause, and that fault 5 did not.

## What it found

No wrong answer or lost advertisement came from crashes, freezes or a minority's lost or damaged disks, and no plaintext was found.
It did find seven faults, all now fixed.

| | When | What happened | Test now |
|---|---|---|---|
| 1 | A node starts on another's folder | It was ready, and said that nobody had half of the index. With a flushed store it counted toward a group whose data it lacked. | `TestNodeRefusesTheDiskOfAnother` |
| 2 | Every member is rolled back, and one node was down since before | That node got a lease, and the others forwarded to it: 1,177 stale results in 9 s. | `TestNoNodeAnswersForACatalogRolledBackWhole` |
| 3 | A quarter of a 2 MB file is bad | It was repaired at about 8 blocks a second, and the node was not ready after 60 s. | `TestOneErrorNamesAllTheDamageInAFile` |
| 4 | A node starts again with an empty store | Good answers under way lost their format, and the client called them forged. | `TestAnswersKeepTheirFormatWhenTheReplicaForgetsItsMap` |
| 5 | The log goes back beneath a running worker | It skipped the lost advertisements for good, and later ones were acknowledged. | `TestStepsThatTheCatalogLostAreSentAgain` |
| 6 | A growing chain, 600 behind, whose publisher fails one request in 60 | The walk began again without end, and nothing was applied in 60 s. | `TestGrowingChainWithFlakyPublisher` |
| 7 | `restore --reindex` as documented, with workers left running | They sealed with the old secret. Entries were acknowledged and never opened, and the status was healthy. | `TestClusterMadeAnewBeneathAWorker` |

Faults 5 and 7 were missed by every earlier test for one reason, and by this harness at first: a test that rolls back or restores the catalog
stopped the workers, to keep its checker simple. What a test switches off for its own convenience is the place to look. Faults 1 and 2 were
guessed from the code and then reproduced. Faults 3, 4 and 6 were not looked for.

## Size of the record

Full passes, on 16 cores shared with other work. The last two are after all the fixes, and between them ran every scenario in both formats.

| Commit | Scenarios | Advertisements | Hashes | Answers checked | Statuses | Found | Time |
|---|---|---|---|---|---|---|---|
| 4e1619d | 59 | 28,265 | 4.6 million | 435,148 | 24,732 | 1 to 4 | 119 s |
| a61cb2c | 79 | 45,152 | 6.7 million | 596,744 | 39,074 | 1 to 3 again | 229 s |
| 2f3e4f1 | 84 | 47,088 | 7.0 million | 612,861 | 32,397 | 4 again, and 6 | 184 s |
| f0d76ab | 88 | 35,009 | 6.5 million | 595,574 | 32,455 | nothing | 129 s |
| dac4e4e | 88 | 32,805 | 6.4 million | 596,462 | 32,572 | nothing | 120 s |

Shorter runs found 5 and 7. In the last two passes, 63,534 requests were refused or met a dead process, 111,685 answers showed a change
not yet known when they began, and 5.9 GB were searched for plaintext. The longest wait for recovery was under 23 s. The count of scenarios includes steps that only
set up others, such as letting the stores flush.

The check was repeated on 8a712fd, once with each of seeds 1 and 2, so that all 88 scenarios ran in both formats. Together the records hold
64,764 advertisements, 12.6 million hashes, 1,177,619 checked answers, 64,454 statuses and 58,216 refusals or dead connections, and 5.5 GB
were searched for plaintext. There was no violation, and the errors planted in the records were caught. The longest wait for recovery was
under 34 s, of the 60 allowed.

## Tests that were changed

Each change that moved or loosened an assertion was read again.

| Commit | Change | Verdict |
|---|---|---|
| e18571b | `in-progress` is asserted with nodes down, not during the first fetch | The old test contradicted the documented states. The new one asserts more. |
| 205810e, feea59a | A repaired node is swept after the load | The old sweep itself caused the refusals that it forbade. The move also cut the sweep to a tenth, which was undone. |
| 754c5c3 | The last node standing is asked for exact keys | Sound: in a tiny index a bucket spans groups. |
| f4af8cd | A reset voids acknowledgements from when it is ordered | The old check was wrong. But the exemption never ends, so in up to a fifth of the seeds one provider's acknowledgements are checked only at the end. |
| 6288249 | A simulated chain may be cut after any entry, followers know the true published position, and the build with small buffers gets 4 minutes | Looser, within the promises. A follower's lagging position is left to real processes. |
| dd78e89 | Simulated followers poll at least every 3 s | The simulation cannot see a lost wake-up. |
| 524fb72 | A hostile chain of 200,000 advertisements gets the whole trial, and others are held to 60 s throughout | Nothing promises that chain 60 s. It is stricter for the others, though 60 s is a loose test of "not delayed". |
| 96abb1a | A hot key's spread is counted in requests, not lookups | The old count no longer applied, since lookups for one bucket share a query. But the new one was looser: a client altered to give two replicas 267 of 3,000 lookups passed it. The old bound of 300 is back, read from the client's queues, and that client fails it. |
| d144a15 | The gate's standing queue has one timely request in four | The old test was incomplete, not wrong. The new case is exact, and fails if a timely request resets the gate. The case in which every request is late had been dropped, and is back beside it. |
| 8b21f2f, 919a91c, bfdd79f, bd0b3ed, 26235bb, d69c52a | Renamed or split helpers, a more exact message, smaller simulated rounds, new tests | Nothing was loosened. |
