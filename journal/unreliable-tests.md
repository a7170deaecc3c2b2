# Tests that depended on the machine's speed

## The problem

CI failed once, on 32 cores, with every package running at once under the race detector. `TestAKeyOfAnySizeIsAnsweredByAnyNode` got "overloaded" from a cluster that had no other reader.

## The failure was the product's

After a large scan, a node rests for three times as long as the scan took, and it refused any large lookup that had waited a second. So a scan of over 333 ms made an idle node refuse the next lookup for a wait of its own making. The scan's time is wall time, so a process frozen for a minute during one would have refused such lookups for three more, default ones for a crowded key included.

A rest now lasts 0.5 s at most, and a lookup is refused only if others were served while it waited. `TestAnIdleNodeRefusesNoLargeLookupHoweverSlowItsScans` fails without that. The price is that scans of over 167 ms get more than a quarter of a core.

## The kind

Any test that runs the router, the front, the relay or the mesh on the real clock meets their timeouts: a hedge at 10 ms, a target taken for down at 500 ms, a silent connection dropped at 2 s. About 50 tests did. Some had grown allowances for it, such as subtracting the hedges from a count of scans.

| Option | |
|---|---|
| Longer timeouts in tests | Tests other constants than the product has, and only makes the failure rarer. |
| Try again after a refusal | Would have hidden the fault above. Kept for real processes only. |
| A clock passed to every package | Does not reach the deadlines inside `net/http`, fasthttp and `crypto/tls`. |
| **`testing/synctest`, over a network in memory** | Chosen. A socket stops the simulated clock, so `memnet` stands in for sockets, and HTTP/1.1, HTTP/2 and TLS run unchanged on it. |

The front's tests went from 8.8 s to 3.0 s, and three allowances became exact checks. What only a kernel can show has a small test of its own: without `TCP_NOTSENT_LOWAT` it takes 4.1 MB for a reader that does not read. The event loops need real sockets, so their tests keep the real clock.

## Finding the rest

**Stopping the test's process** with SIGSTOP for 3 s, after every 10 to 700 ms of running, costs no CPU, and is harsher than any load. After the change 25 packages passed that. The event loops' tests came later, and one failed once in six such runs, when a connection was closed. We take that for the 10 s read timeout, since the test had then lasted 22 s. It passed about 130 runs on overloaded cores.

**Eight clusters at once on two cores,** under the detector, failed three end-to-end tests, all by time. Two passed the 90 s that a test waits for anything, and one `find` timed out before it saw the certificate that it was to refuse. The wait is now 5 minutes under the detector and still 90 s without. Tests that took one `find` or one GET for an answer now wait out an explicit refusal, as the rest always did, and still judge the first answer.

**The fault schedule** failed with three other packages on its three cores, because it allows no refusal while one node is cut off. It was not changed. Alone on two cores under the detector it passes, with both cores full and a p99 of 1 to 2.4 s, so there it has little to spare: the package took 419 s once and 845 s another time, against 107 s without the detector. Tests that start clusters now run after the others, one package for every eight cores, and a package starts only as many clusters as suits the machine.

**A lucky seed does not survive a change to the product.** One planted shortcut was first caught at seed 527 of the 600 that were searched, and every commit deals the seeds anew. The search now goes to 3,000, and still ends at the first catch.

## Time

The detector costs Pebble far more than other code, since it also turns on Pebble's own checks. The Raft log's 70 seeds took 774 s on a share of three cores. A simulated world runs one goroutine at a time, so under the detector each test now runs three seeds, and without it all of them, as before. We expected a slow test helper in the chain's and the store's tests, and the profiles showed none. Their longest tests now run side by side.

## A test that destroyed a group's only copies

`TestWithoutTheCatalogTermsEndAmidRandomFaults` failed on seed 2 with small buffers. It runs a twin of every node, and ends by destroying the twins. In that run all three nodes of group 1 had been cut off for most of 30 s, and still were. Their twins had acknowledged everything, and the log had been trimmed past the originals. So the test destroyed all three copies of acknowledged data, and the group rightly refused to answer.

The test now retains 16 times as much log, so the originals can always catch up. Its faults, timing and checks are the same, but it no longer trims the log. So a second model added `TestTermsEndAmidFaultsWhileTheLogIsTrimmed`, which has the same faults and a short log, and destroys the twins one at a time. It passed 16 seeds.

## A planted fault that random seeds stopped finding

"Let the block cache outlive its store" shows only if two stores read the same place of the same file number in turn. After a change to the workers' messages, five minutes of seeds did not do that. It now has a test of its own. That test still passed with one cache given to every store, which is the likelier mistake. `TestAStoreCachesNothingOfAnEarlierOne` fails then.

## A count of allocations that came late

`FuzzMeshRequest` failed once in CI: 80 bytes "took 17 MiB", where they take 5. Alone, 900 runs all took 4 to 6. After the package's other tests, two runs of four had a seed that took 13 or 15.

The product had allocated nothing more. The bound read `/gc/heap/allocs:bytes`, which counts a processor's small allocations only when it gives their span back, at the latest in the next collection. In a trial on 32 cores, a collection alone added 40 MiB to that count. `runtime.ReadMemStats` collects the spans first. With it the same runs took 4.6 to 5.2 MiB. The limit is unchanged, and all fuzz tests share the fix.

## Memory that was not yet free

The tests of `web` on real sockets end by checking that no memory is still counted. On overloaded cores one failed that in two runs of seven, with one stream's 1,024 bytes. It cancels requests whose handler answers a millisecond later, and a stream rightly counts until it is answered. So the check could come before the last answer. It now waits for zero, which a leak never reaches, and passed 52 runs.
