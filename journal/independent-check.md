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

## The check of 745f9ff

Copying, the spool, forwarding, stock requests, the catalog's table and the mesh had all changed since 8a712fd, so the harness was extended.

| Aimed at | How |
|---|---|
| Copies and moves | The copier is frozen once it has some megabytes. Then it or a source is killed, frozen, emptied or damaged, its writes fail, or the map changes, while large contexts are removed and return. |
| One lost entry | A sample would miss one at the edge of a page. So these runs end by looking up every hash ever advertised, through the last copier. |
| The spool | The only worker dies while it applies 8,000 advertisements. Meanwhile the chain grows, forks before or behind the cursor or is reset, or the spool is damaged. |
| Stock requests | Bare sockets, in every run of format `ipni`: pipelined, split anywhere, and in 16 odd but legal forms, such as a body that reads as a request |
| The rest | The leader's table is damaged while old contexts are removed. Peers stutter under a flood of forwarded lookups, or fail while nobody asks. Nodes fail during a flood of repeats. |

| Harness | Scenarios | Advertisements | Answers checked | Violations |
|---|---|---|---|---|
| New scenarios, d662625, seed 1 | 37 | 34,976 | 541,588, and 5.6 million in full sweeps | One chain was late: see below |
| New scenarios, 745f9ff, seed 2 | 42 | 43,441 | 719,734, and 5.8 million in full sweeps | None |
| Floods of repeats, 745f9ff built to take its cache for cold, seed 3 | 6 | 6,923 | 197,908, and 1.4 million in a full sweep | The flooding provider was not acknowledged in 60 s, in one of two runs, during the overload below |
| The earlier scenarios, 745f9ff, seed 1 | 88 | 49,108 | 801,986 | None |
| A few of each kind in both formats, dee6dd0 (two lines of the client later), seed 4 | 12 | 4,400 | 370,244 | None |

No answer was wrong, and no plaintext was found. In the run of seed 2, 12 of 13 faults provably struck during a copy, 11 of 11 during a chain,
and 3 of 8 restarts reused the spool, while most of the others were meant to make it useless.

**Workers at nice 10 starved.** On full cores, a chain of 9,000 had nothing acknowledged after 60 s, in two runs of two; at nice 0 it began after 26 s.
The lab's `kill-worker` failed in the same way on 73fcdb4, where 100 other scenarios passed before the run was stopped. 745f9ff took the priority out.

**A half-closed connection can linger.** In 10 of 20 tries, a stock request followed at once by a FIN was answered, but the connection was still open a second later.
The fast path waited after a short read without reading again, so it missed an end that came with the data. It now reads until a read fails (`TestAHalfClosedConnectionEnds`).

**The lab's 62 scenarios** ran unchanged on 745f9ff in both formats, with 6.4 million lookups and no wrong answer. Of the 124, 122 passed, two of them at a second try.
The check itself spoiled the rest: it ran six labs and then its own clusters on 16 cores, some shared with a benchmark, and the load average reached 325.

| Scenario | What happened |
|---|---|
| `rolling-restart` and `grow`, in `ipni` | Both missed the 60 s for recovery in that overload, and refused lookups. Run once more, on a fresh cluster with more room, they recovered in 2.4 and 5.4 s and refused none. |
| `churn`, both formats | **It did not pass in that overload.** One run reached its 6 minutes, and three were stopped when they could no longer end in time. The walk of its 200,000 advertisements made 230 a second on full cores and 800 with half of that load gone, much as [before](faults.md). Run once more, on 8 cores each without that load (dee6dd0), it passed in 86 and 62 s with no refusal. |

The harness ran once more after that fix, on 99afd8f with seed 4: 88 scenarios, 697,678 answers and no violation. On 5fbf2bd, with seed 5, it was 696,166 answers and none.

Not covered: a cache that is really cold, a fault aimed at a node while it paces (one node paced, by chance, in the special build), partitions outside the lab,
and stores above 80 MiB. On 745f9ff each scenario of the harness ran in one format only.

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
| 8a712fd to 745f9ff | The simulation's small build paces copies by a gap and a haul size, not a rate. The test of `index.Union` went with that function. The expiry test was rewritten. | No fault scenario changed. The expiry test checks hiding, deletion and the return on real processes, with a provider that must stay. |
| db337ba, 39c081f | `TestReadersThatNeverReadCostLittleAndShutNobodyOut` leaves out hedges, and allows 255 scans a reader instead of 170 | It still catches the loss of flow control. A reader costs 172 scans, two frames, and under 4 hedges. Planted: no window 325, no limit on a frame 562, neither 971, frames of twice the size 326, four times the window 273. All five fail. Twice the window gives 234 and passes, where the old bound would have failed, so "one frame ahead at most" is held only to a factor of two. |
| b7e9722 | The same test has fewer, larger entries, and waits for each connection by itself | As strict. A reader costs 181 scans. Four of those plants fail again, at 296 to 1,369, and twice the window passes again, at 240. |
| 4299a99 | In `TestChainsMatchModel` and the simulation, a piece of entries fails once at most | Read, not run with plants. No assertion changed, but the faults are lighter. The reason is sound, since a lasting failure may supersede and the models do not allow for that. But only a context that is removed later can be superseded, and the limit covers all. So a piece that fails again and again beside crashes and rival workers is no longer tried. |

## The check of 86befc5

Fronts, relays, answers that name records, rounds in two phases, shorter leases, reading without the catalog and the workers' filter were all new. A model that wrote none of them wrote another harness, also not committed, on the Go client, HTTP and the commands.

| | |
|---|---|
| Cluster | `hushdex up` with six nodes, three fronts and three or five members, in either format, with a relay and a gateway |
| Providers | One that never changes, and five with about 30 advertisements a second in all: adds, the same link again, reshuffled repeats with a few new hashes, removals, returns, metadata, addresses and shared hashes. Most repeats of three of them are large enough for the filter. |
| Readers | 15, and two stock ones in `ipni`: through all fronts with no, some or all records, exact keys, the relay, the gateway, and each front and node alone. Seven lookups in ten aim at the newest advertisements. An acknowledgement, or an answer that shows something new, at once sends other readers after the same and the advertisement before. |
| Checked | As in the first harness, but while it runs. At the end up to 40 hashes of every set ever advertised are looked up, and the files are searched for plaintext. |
| Faults | 46 scenarios. Each role killed, frozen, emptied and rolled back. The catalog away for a minute with a round in doubt, and with a node that is behind, rolled back, drained or doubled. A leader killed while a node with its lease is frozen. Catalog and nodes rolled back together, or reindexed, beneath running workers and readers that hold records. Deny, allow and reset. |

Five errors were planted in the product, and each was caught in one scenario: ignoring doubt (6 violations), a new leader that ignores old leases (20), ignoring the peers' bound (3,027), naming a record that has changed (346), and filtering repeats across a removal (7).

| Commit | Run | Scenarios | Advertisements | Answers or lookups | Wrong |
|---|---|---|---|---|---|
| 26c8a7c | Harness, `compact`, three members | 39 | 21,514 | 646,098 | 0 |
| 26c8a7c | Lab with fronts and records: `compact` with three members, `ipni` with five | 119 | | 866,173 | 0 |
| The relay's fix | Harness, `ipni`, five members | 11 | 9,141 | 144,244 | 0 |
| 1a79b44 | Harness, `compact`, five and three members | 15 | 16,864 | 602,052 | 0 |
| 1a79b44 | Lab at its defaults, and its heavy scenarios through fronts | 39 | | 1,612,377 | 0 |
| **86befc5** | Harness: `ipni` with five members, `compact` with three | 47 | 26,773 | 665,922 | 0 |
| **86befc5** | Lab with fronts and records, all but `churn`: half in `compact` with five members, half in `ipni` with three | 61 | | 457,710 | 0 |
| 03ffa7a | Harness, after two more fixes, in both formats | 14 | 9,195 | 338,872 | 0 |

The lab through fronts had 300,000 hashes, a quarter of its usual stream and half of its lookups, since up to four clusters shared three cores. No plaintext was found outside the catalog. With a round in doubt for a minute, default lookups, which mostly chased that round, were refused up to 17% of the time.

**A frozen front stopped a relay.** With one of three frozen for 20 s, 131 of 391 relayed lookups failed, and no other reader of all three lost one. The relay chose a front at random and turned to another only on an error. Its one fetch of the pin, which every reader without a pin waits for, hung for 5 s a third of the time. A front with an empty disk failed one lookup in 200 in the same way. A freeze of 4 s had shown nothing, because a lookup has 5. The fault was guessed from the code.

| Option | |
|---|---|
| Send a late request to a second front | Doubles the load in an overload, and cannot see a front that is cut off from its nodes, whose refusal is sealed. Not built. |
| Judge fronts by their responses | Has the same blind spot. Not built. |
| **Ask each for `/ready` while requests come** | Chosen. None of 603 lookups failed. `TestALostFrontIsPassedOverUntilItReturns`, `TestAFrozenFrontDoesNotHoldUpThePin` |

**Not fixed: one lookup for all contexts was refused as too large,** on 86befc5, in the first second after every node had restarted, in an index rebuilt 20 s before. A node renews its estimate of the keys with each write to its store, also while it replays into an empty one. We take it that the client sized its prefix from such an estimate; we did not reproduce it. Hiding the estimate until the node has caught up would leave a large index with none at a cold start, which is worse, so it needs more thought.

Three runs missed a limit on time.

| Run | What happened |
|---|---|
| `grow`, 26c8a7c | 44 lookups timed out. We were running four clusters and a linter on three cores, and the lab's own history has gaps of up to 2 s. With the same build and the cores to itself it refused none, as it did on 1a79b44 and 86befc5. |
| The harness's reindex | In the same minutes, its chains were not back in 60 s. With shorter chains and less beside it, it was over in about 21 s, twice. |
| `churn` through fronts with records, 1a79b44, four cores | **It was not over in its 6 minutes,** with no refusal or wrong answer. We suspected the workers' throttle. But in a run on three cores, which we stopped, the walk made 700 to 1,900 advertisements a second with no limit in force and the cores nine tenths busy, and about 500 just after the limit had cut in. So 200,000 round trips to a lab that is busy with its readers can take most of that time. At 60,000 advertisements it passed. |

An acknowledgement that seemed to take 50 s with a frozen worker was the harness's fault: it sent half of its announces and polls to that worker.

Not covered: the harness makes no partitions, which only the lab had, and the lab has no relay. No index had over a few million entries.
