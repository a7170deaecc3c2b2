# Four fault scenarios on an overloaded machine

**Partly superseded:** the gate's floor of 256 lookups, by [one-queue](one-queue.md); probes, by [the-tail](the-tail.md).

## The problem

`rolling-restart` and `grow` in format `ipni`, and `churn` in both formats, [once failed](independent-check.md) at a load average of 325 on 16 cores and passed when run again. A test that passes on a second try has a cause that nobody has found.

## Repeating it

Several labs ran at once beside 14 busy loops for each core, on 7 cores and later on 4. Each lab and its cluster got 0.6 to 1.2 cores. No answer was wrong in any run.

| Run | `rolling-restart` | `grow` | `churn` |
|---|---|---|---|
| 92966d8 | passed, with acknowledgements up to 19 s late | not run | over 6 minutes, 144 refusals |
| 454fa1d | 759 refusals as overloaded, 43 s to recover | not reached | over 6 minutes, 7 refusals |
| Shedding fixed; limits slowed below 2 cores | no refusal, did not recover | 957 refusals, did not recover | stopped by us |
| The load slowed too | passed | 1,856 refusals, did not recover | no refusal, out of time |
| The same below 4 cores | passed | passed | passed in 995 s (`compact`) and 1,577 s (`ipni`) |

## Three causes

**Nodes shed lookups that were not the trouble.** This one was the system's. A node had 500 lookups a second, each late because the process was not being run. The gate saw a standing queue and refused them, which freed next to nothing. It now starts to shed only when the queue averages 256 lookups. True overload makes a queue that grows, so it gets there, at 500 lookups a second within two seconds. `TestGateServesAFewLateLookups` has both cases.

**The stream needed more CPU than there was.** In the history of the third run, 420 advertisements were released in each 10 s and about 370 acknowledged, long after the last fault. No limit on recovery can hold then. On two quiet cores `grow` in `ipni` keeps both busy and takes 27 s to recover.

**The lab starved too.** It carries all mesh traffic through its proxies, with a thread for each core. In the fourth run both followers lost the leader together, again and again, for a second or two. We take that for stalls of the proxies, and the refusals followed them. In `churn`, the lab took 108 to 308 s just to sign the chain, and the walk is 200,000 round trips that each wait for the scheduler.

## What was changed in the test

| Option | |
|---|---|
| Longer limits, or a lighter load | Looser on every machine. No. |
| Give the lab priority | Needs privileges, and only moves the overload onto someone else. |
| Call a starved run invalid | Honest, but it then tests nothing. |
| **Slow the scenario's clock by what other programs take** | Chosen. |

Limits, rates and seeds are what they were, in real time, unless other programs take over a quarter of the cores and leave fewer than four. Then limits, stream and lookups all slow in proportion, tenfold at most, and the result has `starved_s`. The cluster's own use never slows the clock, so a change that wastes CPU gets no more time. Leases, elections and the client's 5 s stay in real time, and no refusal is excused.

We guessed wrong twice. Slowing only the limits cannot help while more is offered than the cores can do. And two cores were too low a bar, because the workload needs all of two and so never catches up on a share of them.

## Through fronts, with records and five members

All 69 scenarios passed in one run with `--fronts 2 --records --members 5`, at a quarter of the stream and half the lookups, on 3 cores. `roll-back-quorum` now splits the other members in half, which for three is what it did before.

A second run, with the full load on 5 cores, passed 68. `freeze-front` came just after `kill-front`, and 91% of lookups timed out for a minute although the other front was well. From the code and the record, the client had fetched its layout while front 2 was dead, so only front 1 was a replica. Front 2 stayed suspect, because the router probed only replicas, and with front 1 frozen no answer came to prompt a new layout. The router now probes any forwarder that it would have used. `TestAForwarderThatOnceFailedIsTriedAgain` has that order of events, and fails without the change.
