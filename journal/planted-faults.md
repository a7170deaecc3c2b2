# Tests that could not fail

## The problem

The event loops' tests took a refusal for a right answer. With the loops refusing every forwarded lookup, the whole of
the front's suite passed. Before replacing the read path we wanted to know which other tests could not see it break.

## Method

A scratch copy of 1f2b03a's code had 22 faults, each switched on by an environment variable, so that child processes had it too. Each
site also noted when it was reached. Every test ran alone without a fault, and then once for each fault that it had
reached (of 7 faults in `test/`, 4 in the lab and 3 in the simulation). A test that reaches a fault and passes is a suspect, and we read each one.

Noting what is reached mattered most: without it, most pairs pass for the dull reason that the code never runs.
A general mutation tool was not tried: it
makes thousands of small changes, and a cluster test takes seconds to minutes.

A run that passed its time limit counted as caught. The machine was busy, so that can overstate a test, and never understates it.

## Found

| Suite | Fault | Caught, of the tests that reach it |
|---|---|---|
| front | The gate admits everything | **0 of 38** |
| front | A loop refuses forwarded lookups | **0 of 2** |
| front | Lookups in doubt are refused | 1 of 5 |
| front | Every lookup is refused; every forwarded one; buckets are empty | 29 of 36; 16 of 22; 17 of 23 |
| route | Every lookup fails unsent | 7 of 8 |
| admission | The gate is always shut | 6 of 7. The other divides 0 by 0, and NaN is outside no range. |
| client | Answers become errors; become empty; errors become empty | 19 of 20; 18 of 20; 10 of 10 |
| sim | Every read is refused | **37 of 55** |
| sim | Every read index is refused | 2 of 55, one of them perhaps only by the time limit |
| test | Every lookup is refused; buckets are empty | all |
| test | Half of all requests are refused | **0 of the 6** that we tried |
| js | Answers become empty; errors become empty | 3 tests passed that should not, 2 of them under both |
| lab | Half are refused; forwarded ones are; buckets are empty | All 3 tests each time. None of the 3 caught the refusal of lookups in doubt, which is left to the new read path's tests. |

The gateway's and the relay's tests caught a handler that always refuses, and the checker's a judge that accepts all.
`TestUpgradeFromTheFirstRelease` did not fit the time limit, and the tests that need npm were not run.

We had expected the simulation to be the strongest, since it already plants bugs. But all those bugs give wrong answers, and a
checker of answers is content with none. Two tests whose names end in `LeavesEveryShardAnswered` asked only whether a node called itself ready.
We had also expected the end-to-end tests to be weak against total faults. They are not, since they wait for an answer. Their weakness is partial faults.

## Mended

| Where | Now | Under the fault |
|---|---|---|
| sim | A cluster whose readers got no answer fails. A group is answered only if a node of it gave an answer in the last second. Random faults must see an answer after a read index. | All 18 fail, and so does the test of random faults |
| test | Refusals are still waited out, but a test fails once over 8 plus a tenth of its lookups have needed that. Background readers must mostly find. The test behind a balancer counts the nodes' refusals. One helper retried every error, even a damaged answer. | 4 of the 6 fail. In the other two the client's own retries get the answer. |
| client | Two tests now look at the records | |
| js | A changed byte may give a miss only inside the key | |

For `test/` we weighed allowing no refusal, which fails on a busy machine, and a budget of retries or of time, which one long stall uses up.
Counting the lookups that were refused at first does neither: a stall of any length adds one for each reader.

The tests of front, route and admission were not mended, since that code is being replaced. What its new tests must do:
check the bucket and not only the status, give every upper bound a lower one, compare with the truth and not only with a twin, and show
that the server really consults its admission.

## One that random faults stopped finding

Since the panel, 8 minutes of random seeds did not catch "doubt only what differs at the two ends". It needs a publication between an addition and its removal that one fetch has brought together, and a lookup of that key just then. A node with a lease fetches round by round, so only one that has just caught up can meet that. In a later count, one of 100 seeds caught it, so the search was probably only too short. A test of the node alone now catches it every time.
