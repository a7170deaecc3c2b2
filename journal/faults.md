# Faults against real processes

**Problem.** The simulation runs the state machines, but not the mesh, the client, HTTP, mapped files or start-up.
Those need real processes, on any developer's machine and in CI, without root.

## Cutting a network on loopback

| Option | |
|---|---|
| A network namespace for each process | Real packet loss, but needs root or a tool to join them. Not built. |
| A proxy before each mesh port, with the dialler found in `/proc/net/tcp` | Built first. See below. |
| The same proxy, asking `sock_diag` for one socket, and only once there is a cut | Kept. |

Reading `/proc/net/tcp` walks every socket of the machine: 110 ms with 14,885 of them. Doing that for each connection, on a
busy machine, pushed handshakes past their 3 s limit, and each retry read the table again. Five scenarios
of five failed, and it looked like a catalog that could not hold an election. My first guess was other work on the
machine; the logs' handshake time-outs between processes that nobody had harmed gave it away.

A cut holds bytes back rather than dropping them, so old messages arrive after it heals. Readers are never cut: a node
that is cut off from the catalog but not from its readers is the one that can give an outdated answer.

A full disk is a tmpfs in a user namespace, which only that process sees and which cannot outlive it.

## Can the scenarios fail?

Four bugs were planted in the product, one at a time, at 100,000 hashes and 1,000 lookups a second.

| Planted | Scenario | Result |
|---|---|---|
| A node answers after its lease has ended | `isolate-node` | `missing`, after 5 s |
| A member votes right after a restart | `roll-back-quorum` | No wrong answer, as nodes refused the new log; no recovery |
| Block checksums are not compared | `flip-node` | An entry that does not open |
| A node in doubt answers without asking | `kill-worker`, `freeze-leader` | **Not caught** in 28,000 lookups |
| The same | `lag-node` | `old_metadata`, after 11 s |

On loopback a node hears of a publication before any reader can, so the rule for doubt was never needed. `lag-node` was
written for that: the node keeps its lease but gets its news up to 200 ms late. Three in ten lookups aim at the latest
advertisements, since the standard mix almost never asks for a hash that is just changing.

Likewise `flip-node` at first flipped only a write-ahead log, because under a steady stream a small node had not yet written a
store file. The stream now starts only once the base load is in files, and the scenario requires that damage was found.

## What the runs found

- **The client gave up too soon.** With one replica cut off and refusing, a stall of 500 ms at the two healthy ones ended
  the lookup with an error, 0.7 s into its 5 s. A replica's refusal speaks only for itself.
- **The Pebble store stopped the node** when a file was shorter than its manifest said, instead of starting a repair. That
  store has since been removed.
- **Two bugs of the lab.** A busy provider never polled for acknowledgements while one worker was frozen. And removals wore
  the stream down to one tiny context, so that planning an hour took three minutes.

What they did not find: an independent check got false "not found" answers from a node started on another's disk, and a
repair of one block at a time after a large hole. `wrong-disk` and `smear-node` were added after that.

## Does p99 hold while the cluster grows?

`faults grow --nodes 3 --rate 20000` goes from 3 to 12 nodes with a million hashes, and kills an old and a new node while
shards move. The readers of single nodes add 10,000 lookups a second, which are checked but not timed here.

Our first runs could not say: the lab sent only half of the lookups, because the history was encoded and compressed under
one lock. With that fixed, eight cores were still too few (7.5 busy, ten-second p99 of 121 and 238 ms). These runs had
16 cores to themselves, of which cluster and lab used 12 to 14. The machine's other 16 ran a benchmark.

| Run | Worst p99 of one second, ms | Of ten seconds, ms | Refused | Wrong |
|---|---|---|---|---|
| `grow`, seed 1 | 38 | 23 | 0 of 195,106 | 0 |
| `grow`, seed 2 | 74 | 32 | 0 of 184,155 | 0 |
| `grow`, seed 3 | 57 | 24 | 0 of 185,378 | 0 |
| `crowded-hash`, 2,000 a second | 25 | 6 | 0 of 23,973 | 0 |
| `crowded-hash`, 20,000 a second | over 1% unsent | 1,671 | 0 of 419,545 | 0 |
| The same again, with a profiler | over 1% unsent | over 1% unsent | 0 of 659,629 | 0 |

So growing holds 40 ms over ten seconds, but not in every second. Each run is only about ten seconds long, and a move of
much more data was not timed.

At 20,000, `crowded-hash` measures the lab. It then asks for the crowded hash 1,000 times a second, through the same client
as the timed lookups. The lab took 9 cores, 45% of its time in the checker and 14% in encoding the history, and the six
nodes took about 4. `bench crowded --quick`, which asks for that hash 50 times a second beside 20,000 others, gave those a
ten-second p99 of 18 ms (49 ms in the worst second). What nodes do at 1,000 a second is therefore still unknown.

## Two scenarios that were wrong

- `spare` allows no refusal, but ended by stopping two nodes and auditing the third as fast as it could, which rightly shed
  load. That audit now comes after the fault.
- `churn` gave a chain of 200,000 advertisements 60 s. A chain is walked one round trip at a time, which a busy machine did
  at 250 to 1,700 a second. The promise is about the other providers, so they are now held to 60 s throughout, and the
  chain has the six minutes of the whole scenario. It took 278 s at a load average of 100 to 180.

## Two failures on cold nodes

These runs had `--fronts 2 --records --members 5 --cache-mib 2`, on 4 cores of a machine whose disk other work shared. No answer was wrong. [A later round](fault-runs-again.md) mended the likely cause of one, and could repeat neither.

| Build | Machine | Scenarios | Failed |
|---|---|---|---|
| 5b7f0b1 with net/http | Load average about 30 | All 81 | None |
| 0f993cb | About 60,000 disk reads a second at the failure | 19, to the failure | `group-minority`: 17 of 39,695 lookups timed out |
| def3fb5 | Load average about 50 | All 81, in two runs | `crowded-hash`: 1,708 of 457,393 timed out, and the lab was starved for 19 s |

The busy machine is not the whole cause, since both have little slack where they pass. A reader gives up after 5 s.

- `group-minority` had a worst p99 of 1.6 and 1.7 s in the other two runs. In the failure, the wait began as the two nodes returned, and for 8 s over a third of all lookups were slow. We infer that the backlog touches nearly every bucket of so small an index, so that lookups are in doubt until a cold store has applied it.
- `crowded-hash` had a worst p99 of 4.6 s in the first run. Its timeouts came as the hash neared its 26,000 contexts. We did not find why, nor run an older build.

Under the race detector on two cores, `TestEveryKindOfReaderOnColdNodes` failed too, with lookups refused as overload. We took that for a regression, since 0a64174 passed once. But of ten commits from there on, run side by side, eight failed, 0a64174 among them, and the two that passed had a p99 of 3 and 4 s. The detector leaves two cores too slow for that rate, and refusing is then right. With the detector the test now offers an eighth of its rate for each core, up to the whole. Six runs on two cores then passed, with a p99 under 0.7 s. Without the detector, or with eight cores, it is as it was.

A model that had not made that change found the same overload, and planted three faults at the new rate. Two were caught. A wiped front that answers empty before it is ready was caught once in four runs, and never at the old rate, since hardly any lookup reaches it. **A test that asks such a front directly is missing.**

Two more tests fail with the detector on two cores: the rolling restart behind the shipped balancers, five times of five, as handshakes pass nginx's 500 ms, and `TestBenchmarksShareAFolder`, twice of three, whose servers have one core. With the detector and under eight cores they are now skipped. They still run there without it, and with it on larger machines.
