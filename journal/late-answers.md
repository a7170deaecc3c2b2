# Where answers wait in an overload

## The problem

`overload` answered 0.70 of the held rate in time, and refused only 71% of the rest within 100 ms. In `guarantee`, a gateway within its floor had a p99 of 88 ms. [Nobody had traced either](readers-keys.md#overload).

**Kept: three corrections, and no new rule. A crowd is refused a stint at a time, a router keeps sending to a server that is refusing, and a node keeps its priority through a lull. The first about halves `guarantee`'s p99. `overload` still misses its 99%.**

## Method

A throwaway build counted each lookup's age at every stage, in the client and in the nodes. It changed variants between the steps of one run, in a shuffled order. The commit "Trace where lookups wait in an overload, and try variants in turn within one run" has it.

All figures are from 2^24 hashes, cold, on 2 server cores of a machine with a load average of 70 to 350. **Its speed changed twofold from step to step,** so a step's count of timely answers says little, and we went by the histograms. No answer was wrong.

## The lab's part

`guarantee` had been called invalid, because the generator sent under half of the flood. No generator could send more: each of 10,000 apps awaits one answer at a time, so the servers' speed bounds the flood. The rest piled up in the process that also timed the gateway. Now it is dropped, and `flood_sent_share` reports it, at about 0.4 here.

`overload` had not been broken. Its runs were stopped after 105 s, and it makes four searches.

## The gateway beside a flood

Its p99 was about 30 ms, except in the second and fourth seconds of the flood. **We first blamed the priority,** which steps down after 1 s and 3 s. But those seconds stayed slow with a smaller step, and the p99 was still 62 to 92 ms at a fixed nice −20.

They are also when refusing begins, after 1.5 s, and, we think, when it begins again after its first lull. One sweep then finds thousands of apps, and sent all their refusals without yielding. Now it yields after each stint, like all other work.

Cells are the gateway's p99 in ms over 5 s, at 6,000 lookups a second beside 90,000 offered by apps. None of its lookups was refused. Only the rows of one set ran in turn.

| Set | Variant | p99 |
|---|---|---|
| 1 | As before | 51, 84, 102, 55 |
| | Nice −12 in place of −20 | 58, 188, 54, 70 |
| | No pauses for the log | 72, 209, 62, 35 |
| 2 | As before | 57, 86, 96 |
| | **The sweep refuses a stint at a time** | **43, 36, 31** |
| | That, and a refusal counts toward a worker's stint | 44, 37, 33 |

In the mix's overload, the last row gave more timely answers than the one above it in three steps of three, and in only four of ten more, nearly all of which were void. It was not kept, and deserves a quiet machine.

The flood itself gets next to nothing: 1,000 to 3,000 answers a second, since the nodes spend their cores on refusing it.

## The mix at twice its rate

| Where late answers waited | Seen | Change |
|---|---|---|
| In the gateway, for room | 32 to 50% waited over 20 ms. A server says nothing of a request until it refuses it, so the router took it for silent and sent ever fewer. The server then had no new request to put first. | **Kept:** while a server is refusing, 50 ms of that is no silence. 14% then waited over 20 ms. |
| In the queue, just within its limit | Up to half of the gateways' lookups that were served had waited 10 to 20 ms. | None |
| In a backlog that was not yet refused | A quarter of the gateways' refusals took over 300 ms. Load moves between nodes, so a reader's standing queue ends, and the next has 1.5 s again. | None |
| In the disk's queue | Under 1% waited over 20 ms, so the study's finding is out of date. | None |

| At 76,000 a second, in turn | Timely, thousands a second | Of the rest, percent refused within 100 ms |
|---|---|---|
| As before | 20, 6, 9, 15 | 72, 49, 60, 74 |
| **The router keeps sending** | 12, 9, 15, 17 | 75, 62, 74, 75 |
| That, and a reader that was refused lately is refused again at once | 19, 6, 16, 6 | 78, 53, 81, 54 |

The gain is small, and it is in the client. A first version applied to every silent server. That sent a stalled one 41 requests where a test allows 16. The change also let the simulation's `TestSlowDisks` pass with a planted bug, so that now requires all that the disks allow, in place of 0.8.

**What would reach the target breaks a promise.** With a limit of 5 ms in an overload, a patience of 50 ms after any refusal and no retries, one step at 88,000 a second had 40,000 timely, 600 late and 99% refused promptly. The other step of that variant was void, and had 78%. But one reader's flood would then get another's short backlog refused, which the simulation forbids.

## A node that was starved by its neighbours

In one trace a node got no CPU for half a second. It had seen no lookup for 250 ms, so it was at nice 0 beside two at −20, and could not even run to raise itself. Routers leave such a node, which keeps it without lookups. A node now keeps its priority for 10 s after its last lookup.

| At 24,000 a second, in steps of 3 s | Samples with nodes 20 levels apart | p99 in ms, first set | Second set |
|---|---|---|---|
| 250 ms | 11 of 1,541 | 48, 49, 36, 43, 43, 61, 26, 27 | 43, 47, 50, 25, 21, 90, 76, 28, 48, 28 |
| **10 s** | 0 of 1,546 | 143, 360, 213, 94, 82, 68, 27, 30 | 76, 30, 28, 57, 45, 30, 21, 34, 36, 25 |

**A better tail is not shown, and the first set was worse.** The host took up to a core in its first three pairs. In three pairs of `guarantee`'s steps it was worse too: 164, 287 and 119 ms against 100, 102 and 106. We kept it for the starvation, which it ends.
