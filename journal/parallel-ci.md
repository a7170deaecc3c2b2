# CI's steps side by side

## The problem

CI took 33 minutes on 32 cores, since its steps ran in a row and most of them use few cores. Two tests once failed together on one block of ports. Of about 590 bug scripts it ran only those of open bugs, and the random chains.

## Where the time goes

All were measured on a machine that other work kept at a load of 60 to 100, so wall times are long. CPU time includes child processes.

| | Cores | Wall, s | CPU, s | Longest test, s |
|---|---|---|---|---|
| `test`, race detector | 32 | 310 | 2,205 | 72 |
| a sixth of it | 4 | 193 | 274 | |
| `test`, in six parts | 4 each | 102 to 172 | | |
| `lab/fault`, race detector | 4 | 321 | 685 | 232 |
| `sim` | 32 | 405 | 702 | 52 |
| `sim -plant` | 32 | 342 | 2,552 | |
| 92 packages that start no cluster, race detector | 4 | | 3,385 | |
| of them, `store/filestore` | 4, shared | 435 | 1,071 | 382 |
| `ingest/chain` | 4, shared | 518 | 754 | 50 |
| `catalog/raftlog` | 4, shared | 516 | 542 | 120 |

These add up to about five minutes of 32 cores. So the cores are enough, and the question is how to share them without starving the tests that allow no refusal.

## Options

| Option | |
|---|---|
| Everything at once, at one priority | [Failed before](unreliable-tests.md): the fault schedule is refused lookups on cores that it shares. |
| `nice` alone | Tests that keep real time still compete with each other. A node also [raises its priority](lookup-priority.md) only if it starts at nice 0. Not run. |
| Four cores for every package | The hundred small packages would leave most of theirs idle. Estimated at 13 to 16 minutes. |
| **Lanes, shared cores and idle priority** | Chosen. |

- A package that starts clusters is dealt out over the *lanes*, of four cores each. A lane holds one process of tests, or one bug script, at a time. 32 cores have six lanes, and 8 have one.
- The other packages share a quarter of the cores, one package for each core. The three longest start first.
- Simulations, compilers and linters keep no time. They run under `SCHED_IDLE` on every core, and get what the tests leave.

`.ci/place` does this as `go test -exec`, so a new package needs no entry anywhere. It also gives each process a network namespace. The tests of the npm package and of installing have none, since they may need a registry.

We expect 10 to 13 minutes: the shared cores have about 8 minutes of work, and the lanes about 9 with a dozen open cases. Each further open case adds a sixth of its time. The whole has not been timed on a quiet machine. The end of CI's output lists the longest processes.

One cost: a node raises its priority only while its cores have idle time, and idle-priority work takes that time. So CI's clusters run less often with a raised priority than they did.

## What starving showed

- At nice 15 on the loaded machine, `TestARollingRestartBehindTheShippedBalancersFailsNoLookup` got a 504 from nginx. That is what lanes are for. On four cores at normal priority it passed, even under the race detector.
- `TestAConnectedReaderGoesBeforeAStormOfHandshakes` failed once: 103 of 200 handshakes went first. Some 40 plain repeats did not show it. Stalling the reader's worker for 30 ms did, ten times of ten, since the other workers go on. The test now has one worker and the same limit. It passes with that stall, and fails ten times of ten if handshakes get a share each.

## The ports

A folder remembers its cluster's ports, but closing the cluster gave up their reservation. A test that reopened the folder could find another's cluster there. Namespaces would only hide that, and a user without root has none. The reservation now lasts until the folder is removed or the process ends.

Keeping every reservation until the process ends would use up the 227 blocks. Reserving again at each opening leaves the gap. We suspected the fixed ports of the upgrade test too, but they are below the reserved range, and it waits for them.

## Bug scripts

`test/finds/quick.txt` has up to four of each family. We timed 87 scripts whose source has the fewest waits, and took the quickest, of 2 to 20 s each. `store` had only one that quick.
