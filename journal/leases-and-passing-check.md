# An independent check of peer leases, passing and the fast scan

**Partly superseded:** passing and the event loops are gone, see [one-hop](one-hop.md) and [one-queue](one-queue.md).

A model that wrote none of the code checked what had changed since 899cafe: peer leases and pairs, cancelling a hand-over, passing between fronts, the scan's fast path and the event loops. It read them against [the promises](../docs/promises.md), ran the lab's scenarios, and added ten.

**No answer was wrong.** Two faults were found in the product and one in a scenario, and all are mended. **The last pass, on 385b31b, was clean,** but it was 25 runs and not the whole list, which ran before the fixes.

## What was promised

1. A lookup that starts after an acknowledgement shows its effect, in chain order, at any node or front and with any copy of the records.
2. Otherwise the reader gets an explicit refusal, and never an empty or partial answer.
3. What is acknowledged survives any minority.
4. A fault of one node, front, worker or follower refuses no lookup.
5. Without the catalog a whole group answers, and so do two nodes whose third was already down.
6. The cluster recovers by itself within 60 s.

The lab records each lookup and its outcome, and judges 1 to 3 from that. Each scenario asserts the rest. The promise of no plaintext was not checked again.

## Can the checker see these faults?

We broke five rules, one at a time, in the program that the lab ran.

| Broken rule | Scenario | Caught as | After |
|---|---|---|---|
| A front passes back a bucket whatever records the asker holds | `front-without-catalog` | A named record that is not held | 6 s |
| A node that has granted a peer lease counts toward a majority | `strand-node` | Old metadata | 6 s |
| A round goes on without either node of a pair | `strand-pair` | **Not caught** | |
| | `replace-pair` | Old addresses | 9 s |
| The fast scan names a context that has changed | `lag-node` | Old metadata | 3 s |
| The fast scan names a provider that has changed | `lag-node` | Old addresses | 9 s |

We had expected `strand-pair` to catch the third. But the third node alone is no majority, so that rule only matters once spares have taken the pair's places, and `replace-pair` was written for it.

The tests of `internal/front` could not see the first, since their fronts held no records. CI's one test with five real fronts lets none of them lag. `TestABucketIsPassedBackOnlyToAFrontThatHasItsRecords` now fails without the rule.

## What was run

All had seven cores of a shared machine. Up to four runs shared them, so most ran at a light load: 200,000 hashes, a stream of 8,000 a second and 600 lookups a second. The lab's clock was often slowed there, so those runs show that answers are right, and say little of time limits. Lookups are those of the reader that knows every node.

| Cluster | Load | Scenarios passed | Lookups | Refused |
|---|---|---|---|---|
| `compact`, five fronts, records, five members | Light | 66: all the old ones but `fill-catalog`, `churn`, `overload` and `crowded-hash` | 345,206 | 4,372 |
| | Default | `fill-catalog` | 49,675 | 0 |
| `ipni`, no fronts, three members | Light | 60, and `no-majority` failed once | 263,215 | 7,038 |
| | Default | `crowded-hash`, `kill-worker`, `deafen-leader` | 163,493 | 40 |
| Four or five fronts, records, both formats | Light | 31 runs, nearly all of the new ones, and `replace-pair` failed once | 266,468 | 2,335 |
| `compact`, five fronts, records, five members, fd735be | Default, alone | `churn`; `overload` failed, and again by itself | 596,527 | 333 |
| The last pass: four or five fronts, records, both formats | Default | 9, with `overload` in both formats | 213,253 | 5,735 |
| | Light | 16, with all the new ones | 126,534 | 5,531 |

The first `churn` shared its cores with other runs, walked 130 advertisements a second, and was stopped. Alone it passed in 314 s of its 360, of which the walk took about 220 and applying 40. That is little slack. It was not run in format `ipni`, and in that format most scenarios ran only without fronts and with three members.

No promise covers the loss of four fronts of five. The last one answers, but in one run `last-front` took 39 s and refused 15% of the lookups of a client that knew all five. We did not look into why.

## What was found

**A node stayed in a pair that had ended.** A pair ends when its first process leaves, and the leader then has nothing to tell the other. That one kept `hushdex_node_paired` at 1 until its next pair or restart. Answers were safe, since it also needs a grant that names the same pair. But the metric told operators that the group would outlast the catalog with one peer. `replace-pair` believed it 0.07 s after a kill, cut off two nodes that were no pair, and waited a minute for them. `node-then-catalog` and `TestAGroupThatHasLostANodeOutlastsTheCatalog` read the same metric. A node now leaves its pair when the leader names none, and the same schedule and seed then passed.

**`overload` could not pass with fronts.** It holds each process to 1 GiB by `go_memstats_sys_bytes`. A front reserves heap for [huge pages](event-loops.md) when it starts, and had reserved exactly 1 GiB, so it showed 1,040 MiB with 20 to 40 in use. We first suspected lookups that pile up between fronts. Judging fronts by resident memory would have changed the scenario. We cut the reserve to 768 MiB instead, so that the figure again shows any heap that passes the limit, and a test of CI now reads it. That is still half as much again as the largest heap that the reserve was sized for. Its effect on speed was not measured.

**`no-majority` took spares for a second group.** After a drain had left one group and six spares, it expected some lookups to be answered while that group was down. All were rightly refused. It now counts groups, and expects exactly what it did in every other case. The model that made this change was the only one to check it.

## Tests whose limits had changed

| Change | Verdict |
|---|---|
| `TestWhenLookupsGather` asked for 36, 51 and 66 lookups a request, down from 38, 55 and 70 | Looser, and restored. With the old limits it failed one run in 40 under the race detector. We blamed the start of a run, and left that out of the count, which did not help. The cause was a delay of exactly two beats, so that replies raced with the beat. With 8.25 ms, 80 runs gave the same count. |
| Its queueing case has 2.5 ms in place of 6 | The rule changed on purpose. The case still lies between the two bounds. |
| `TestGateShedsOnlyAStandingQueue` waits 2.3 s after an overload, not 0.3 | The gate is wary for 2 s on purpose, but nothing showed any more that shedding ends. A short burst after 0.3 s must now pass. |
| The simulation's jobs take 0.3 ms, not 3 | Only above 30 nodes, which takes the flag `-nodes`. No test with limits has that. |
| Three simulated seeds under the race detector | CI still runs every seed without it. |
| `TestChainsMatchModel` compares only a context that is never removed, until the end, in half of its runs | Those runs have lasting failures, which it could not have before. The other half compares everything, but has half the cases. Left. |
| End-to-end tests wait out explicit refusals, and wait 5 minutes under the detector | They still judge the first answer. Kubo's is weaker, since Kubo shows a refusal as no provider, and so a passing false miss would be waited out too. Left. |
| Five tests of the question to both peers are gone | Each rule that remains has a test for peer leases. |
| Tests moved to a simulated clock | As strict or stricter. |
