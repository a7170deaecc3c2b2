# The simulation, and what it found

## The problem

The reading rule was model-checked, but the model has no elections, clocks, repairs or shard moves, and it is not the code. Tests on real processes run a few dozen faults a minute and cannot repeat a failure.

## Choices

| Question | Options | Taken |
|---|---|---|
| How to get determinism | Goroutines under a fake clock; state machines on one goroutine | State machines. A fake clock leaves the order of goroutines to the scheduler. The workers' blocking code runs as coroutines (`iter.Pull`). |
| What an answer is checked against | Other readers' answers; the true published position | The true position, with the index at every position rebuilt from the ledger's outcomes. One stale answer is then enough, without a second reader to contradict it. |
| Pebble, which has goroutines | A map in its place; the real one, with fewer faults | The real one. What it holds replays, though its files do not, so they never tear or fill here. Nor does it merge them: a merge found a spoiled table before the seed's own read did in 30 runs of 100 of one seed, and now in none. That costs `TestSeedReplays` a third more CPU. |
| How to plant a bug | Switches in the code; `go test -overlay` | The overlay. The price is that the test quotes source lines, and fails when one is reworded. |

A seed first cost 2.3 s of CPU. With 25 s of faults in place of 40, slower providers, opened records cached in the checker and less garbage collection, it costs about 0.6 s.

## Can it fail?

The first seed to catch each planted shortcut, at commit 5dacc4b:

| Shortcut | Seed |
|---|---|
| Answer without asking when in doubt | 3 |
| Doubt only what differs at the two ends | 7 |
| Answer without a lease | 6 |
| Stop waiting for a node at three quarters of its lease | 6 |
| Lease on what a node reported before it restarted | 28 |
| Lease without regard to a proposed publication | 21 |
| Publish as a new leader before old leases end | 5 |

Seeds run in parallel, so a lower one may catch it too.

## Runs

| Commit | Test | Seeds | Failed |
|---|---|---|---|
| 82b8e01 | Whole cluster: 215,760 faults, 103 million answers checked, 113 minutes of CPU | 10,000 | 2 slow recoveries |
| dd78e89 | The same, with providers denied and reset too | 10,000 | 1 starved chain; 26 errors of the checker |
| fb41615 | Any nodes lose their data; answers must still be true | 1,500 | 0 |
| fb41615 | One fault at a time | 1,500 | 1 outage |
| fb41615 | Consensus alone; and while replacing a member | 3,000 each | 1 panic; 0 |
| bd0b3ed | Whole cluster, after every fix below | 10,000 | 0 |
| bd0b3ed | One fault at a time | 1,000 | 0 |

Consensus alone passed 3,000 seeds again after its last fix. With small buffers, 1,500 seeds passed when that build was added.

## What it found

No wrong answer and no lost entry, in any run. Every find was a crash, a stall or a false "ready", and most were in the code around Raft.

| Found by | Fault |
|---|---|
| Consensus, first 60 seeds | Resetting a follower's progress put Raft in a joint configuration. |
| Consensus, first 60 seeds | The newest log was on a member with a corrupt table, and nobody could win. |
| Replacing a member, 1 seed in 6 | A new member does not know the leader that it replaces, so they never met. |
| Replacing a member, 3 in 600 | The check on the configured number of members refused a start after a change. |
| Whole cluster, first 24 seeds | A failed table read let the catalog decode half a state, and halt. Such a read now unwinds the caller. |
| Whole cluster, 2 in 10,000 | A member finished a table copy that a new leader's log could no longer extend. |
| Whole cluster, 1 in 10,000 | An order that changed nothing restarted a chain's walk, so repeating it starved the chain. |
| Consensus, 1 in 3,000 | A trim passed Raft's own applied index, and Raft panicked. |
| One fault at a time, 1 in 200 | A leader that only the other members could reach kept the lead while every lease ran out. |
| One fault at a time, 1 in 600 | Members that were copying a table called themselves ready. |
| One fault at a time, 1 in 1,500 | A member threw away a corrupt log while another was cut off, and could not rejoin. |
| One fault at a time, 1 in 1,500 | A small log retention shrank the pages of a copy until it took over a minute. |
| One fault at a time, 1 in 1,500 | A deaf leader stepped down, and its vote requests then passed for heartbeats. |

We expected harsher faults to find more. The gentlest test found the most. Under overlapping faults refusing is always allowed, so a needless outage passes. With one fault at a time we can demand that every shard is answered at every instant.

## Where the test was wrong

- The model let a step end only between pieces of entries. With small steps the worker rightly cuts inside one, so the model now has a stage for each hash.
- The small-buffer build missed the one-minute deadline in 5 of 300 seeds, all with the slowest disks. Its chains were still advancing, so that build gets four minutes. We also restored the real ratios between its admission limits.
- The checker learnt of a provider's reset from the change that it made, and missed resets that came before the provider had entries.
