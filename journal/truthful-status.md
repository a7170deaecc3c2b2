# Status that is true of readers

Three things let status say `Healthy` while readers were not served: dead fronts, an outgrown pin, and a slow machine. In the last case the dashboard was worse than silent. With one group's nodes pausing, it ranked processes by the p99 of readers' requests, and so named two healthy fronts.

## Dead fronts

The leader forgot a front 2 s after its last report.

| Option | Outcome |
|---|---|
| Remember it in the leader's memory | Lost at an election, and the outage that kills fronts may kill the leader too |
| A flag for how many fronts to expect | The default would still be wrong |
| A list in the shard map | Every new front would be a change to publish, and would spoil a backup that nodes can accept |
| **A record of its own in the log** | Chosen. It is written only when the set changes, and nothing waits for it. |

Fronts were documented as free to come and go under any name, so a new name takes the place of a dead one, and SIGTERM removes one. The first draft had a hole: with B dead, restarting A removed A, which then came back in B's place, and B was forgotten. So a front is removed only if none is down, and never the last. `front forget` covers the rest.

## Pins

A pin's prefix is fixed, so its buckets grow with the index, and a relayed lookup of a wide bucket fails past 2,048 entries. A client cannot adapt, since no answer may change its requests. A long prefix by default would single out hashes in a small index. So the size is the operator's choice: `key size` keeps it in the shard map, beside the keys, where rotation and restores already preserve it. Readers without a pin get the same length, or they would be a second crowd.

A new cluster outgrows its pin within one advertisement, so no warning can come in time. Status therefore says beside the pin when it will fail. For pins in use, recording what was printed would miss every pin of an earlier release, and warn of those that nobody kept. Instead each process keeps the last minute in which it saw each prefix length, which every request shows anyway. It is a notice and not a problem, because any reader can send any length. A relayed reader without a pin also causes it, for an hour after the index has grown eightfold.

## Who is slow

Askers cannot be relied on: gateways are the readers' own, and report to nobody. So each process judges its last 10 s, and sends the verdict with its reports. Status then needs no access to `/metrics`, and cannot disagree with the dashboard.

A process that stands still is left by its askers, so its queue shows little. An existing timer shows it instead: the share of ticks that come 20 ms late. Its period went from 100 to 97 ms, so that it cannot keep step with a CPU quota. The kernel's count of each thread's wait for a core tells a starved process from a suspended one. It is read only after a late tick.

The trial had 6 nodes, 2 fronts, 2 million hashes, `--cache-mib 4` and 3,000 lookups a second, with the generator and Prometheus all on 3 cores. Status was polled every second for 12 s. Each row is one run.

| Fault | Askers | First version | Now | Named after |
|---|---|---|---|---|
| None | Either | Nobody | Nobody | |
| One node stopped for 100 ms of 500 | Gateways | pauses | pauses, 17% | 4.5 s |
| The same for 50 ms | Gateways | **CPU** in 4 polls of 5 | pauses, 6% | 9.5 s |
| A quota of 2% of a core | Gateways | CPU, and **two other nodes' disks** at 5% | CPU, 54% | 1.5 s |
| 40 disk reads a second | Gateways | disk | disk, 65% | 6.5 s |
| One node stopped for 100 ms of 500 | Fronts | **network** for 4 polls, then pauses | pauses, 17% | 3.5 s |
| A whole group likewise | Fronts | **CPU** or **network** in 8 verdicts of 28 | pauses at all three, no front, and not `Healthy` | 3.5 s |
| 40 disk reads a second | Fronts | **network** for 5 polls, then disk | disk, 53%, and in one poll another node on the same disk | 7.5 s |
| 45 ms added on one node's mesh port | Fronts | Not tried | network, in all 21 polls | |

But for the last row, which was not timed, each verdict was gone within 12 s of the fault's end. Three changes made the difference:

- The first version compared the threads' waits with the late share over seconds. On shared cores they wait 5% of the time anyway. Now each late tick is judged by the waits since the tick before.
- Reads counted as late from 10 ms, which a shared disk reaches. Now everything does from 20.
- Fronts see a slow node before it has enough evidence itself, and status blamed the network meanwhile. Now their word counts after 8 of 10 seconds. Their metric does not wait.

The guess was that routers would avoid a 45 ms node too well for their estimate to show it. They return often enough: it was late in 12% of samples. A histogram for each target was not built, since 20 fronts and 1,000 nodes would make 280,000 series. The slowest five of a healthy cluster would change at every scrape, so a front exports only nodes that are late, and at most five.

A slow machine is a notice while readers have a way round it. Making it a problem could stop an upgrade, which waits for `Healthy`, at each restart's warm-up.

## The shipped files

The test now starts the cluster from the commands on the operations page, and puts Prometheus, nginx and HAProxy before it with only addresses, paths and the scrape interval changed. Two tests proved empty on the way:

- promtool 2.42 puts all of a test's samples at time 0 unless it is given an `interval`. The older cases passed only because an absent series fires the same alert.
- The test of streams counted POSTs in `Transport.Proxy`, which a kept HTTP/2 connection goes past. It passed with the `Upgrade` field taken out of nginx's file.

Without the longer timeouts, either balancer closes a stream after 3 s. With them, streams outlasted 110 s of silence (`-idle-streams 110s`).

The wildcard certificate was tried with six nodes on port 443 under their own names, and a private authority. A gateway that was told of three opened a stream to all six, and no lookup was forwarded. Status named the certificate's expiry, and stopped within 5 s of the files being replaced.
