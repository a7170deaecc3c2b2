# Checking the rebuilt read path under faults

**Partly superseded:** the open fault is mended, see [election-reserve](election-reserve.md).

Since release 1f2b03a the read path has got streams, one queue and shared readings, the store its own cache and reads in the background, and the catalog [a grace](grace.md). There are takedowns and [remembered buckets](bounded-buckets.md) too.
This check was made by a model that wrote none of it. No answer was wrong. Reading found two faults, which are mended. Running found two more, of which one is [open](#open-full-disks-can-cost-the-catalog-its-leader).

## What is promised, and what we held it to

| Promise | Checked by |
|---|---|
| An answer is the whole truth at some instant of the lookup: acknowledged means visible, chain order, no foreign or missing provider | The lab's checker, on every answer of every reader |
| What is acknowledged survives a minority's crash, isolation or lost disk | The audit through each node and front after each scenario |
| A lookup that is not answered is refused explicitly | Any other end fails a scenario, for the gateway that knows every front |
| With a minority harmed, service goes on; after any fault the cluster recovers | 60 s, and no refusal at all where a scenario is seamless |
| No reader makes another's lookups fail | No scenario has a limit for it. We read the history of `overload`. |
| Takedowns, plaintext, bounds on connections | Not here: the scenarios have none of these |

## Reading

| Suspicion | Verdict |
|---|---|
| A lookup shares a reading that began before it arrived | No. A reading's time is taken before it begins, and a request's after it is read. |
| A lookup joins a query that has already been sent | No. Calls share a query only as a request is launched. |
| A retry after a disk read sees another view | No. The wait pins the reading. |
| A cached block is stale | No. Blocks are named by file, numbers are not reused, and the cache dies with its store. |
| A remembered bucket misses entries added while its slot was elsewhere | Our best guess, and wrong: a new shard map touches every footprint. |
| Records off the heap are used after their view's release | We found none. Frames copy them while the pin is held. |
| **Reads outlive their view** | **Yes.** See below. |
| The grace counts a node that does not doubt the round | **In one case.** See below. |

**Reads left in a fetch.** A scan notes what it lacks file by file. If a later file showed the bucket to be too long, it returned "too many" and the notes stayed. So did those of records that passed their limit. Fetches are pooled, so the next lookup to miss submitted them, with no pin on their files.
Mostly that wasted a read. But after a merge the descriptor could be closed and given to another file or a socket. No answer would have used the bytes. A call that ends with anything but "not fetched" now drops its notes, and the store's model test asserts that after every call.

**A node with another log.** A silent node counted as doubting the round once its position had reached the target and its grace was over. That did not ask whether its log contradicts the catalog's, in which case it doubts other changes than the round's. It needs a lease, a differing digest and another overdue node at once, and would have opened up to 1.9 s of old answers. Such a node is now waited for until its lease ends, as before the grace.

Both have tests that fail without the fix. No run had shown either.

## Runs

All are through fronts, with records, and cold: with `--cache-mib 2` a node of 77 MB made 0.9 reads a lookup. `--all-readers` adds streams to the nodes, POSTs, HTTP/1.1 apps, HTTP/2 and a relay, over TLS.
The machine was shared, and for ten minutes its host took a fifth to two fifths of every core. `starved_s` missed most of that.

| Run | Build | Passed | Lookups of the main gateway |
|---|---|---|---|
| Every scenario, five members, default load | 519baae and later, as the fixes landed | 79 of 81 | 2.5 million |
| Those of the lab's table, on a quiet machine | f26d5b7 and 9a84e7c | 36 of 37 | 779,000 |
| Format `ipni`, five fronts, all readers | bd306b3 | 14 of 14 | 277,000 |
| All readers, 13,750 lookups a second in all, a quarter of the stream | bd306b3 and 9a84e7c | 11 of 11 | 611,000 |
| Race detector, both formats, all readers, light load | bd306b3 and 9a84e7c | 18 of 18, with no report | 80,000 |

| Failure | Cause |
|---|---|
| `fill-catalog`, on the quiet machine | The product: see below. It had passed in the first run. |
| `roll-back-front`: 2 lookups refused | They came before the kill, while the host took its share. Every node was 0.1 to 1.6 s late, and shed. We put it down to the shared disk, but the depth of a node's reads may also shrink too far when a disk's delay jumps for other reasons than its own load. It passed in two later runs. |
| `churn`, stopped after 260 s | On four full cores the walk made 385 advertisements a second, and could not have ended in time. On seven quiet ones it passed in 127 s. |
| `kill-node` with all readers, `ipni`: apps never recovered | The lab. Once 64 apps were 5 s behind, each lookup timed out and cost a new connection. Those readers now skip a lookup while 64 are under way. The main gateway also had 5,388 refused, on four robbed cores, which would have failed it too. |
| `kill-node` with the race detector: no acknowledgement in 60 s | Seventeen such processes on three robbed cores. It passed on seven. |

Five more scenarios were cut short when we moved runs to other cores. All ran again in full.

## Open: full disks can cost the catalog its leader

In `fill-catalog` the leader's log filled first, a follower's 1 ms later and another's 42 ms later. Two of five could still write. Status then had no reply for 60 s, and the next leader was of the term after next, once there was space.
By the logs and the code, the others committed one more entry, so the leader handed over, and three members could not save their votes. That code is as it was in 1f2b03a. Lookups went on, with 636 of 155,581 refused.
Waiting for the others to commit for longer would only narrow the race. The cure is probably space that is kept for votes.

## A flood on throttled nodes failed other readers

`overload` lets nodes run 10 ms in every 100, as a container's CPU quota would, and floods them through the fronts. It passes, since it allows any refusal. Warm, on the same four cores, in turn:

| Build | Ordinary gateway refused | Readers of one node, 125 a second each | Of the flood, answered |
|---|---|---|---|
| 1f2b03a | 735 of 21,536 | 0 of 16,801 | 776,648 |
| 3cb21ec | 7,189 of 20,466 | 2,714 of 16,157 | 382,392 |
| The same again | 6,171 of 20,454 | 2,652 of 16,154 | 459,010 |
| 9a84e7c | 0 of 22,739 | 32 of 17,357 | 605,621 |
| The same again | 0 of 22,839 | 0 | 674,430 |

We first blamed the fronts, which put a reader with hundreds of lookups under way on the flood's stream. But readers that ask a node are refused too.
The likelier cause: a node that has stood still finds every reader late, also those without a backlog, and the flood keeps its queue from ever resting. That is the queue's sign to refuse everyone. No answer there could have been timely, but without the flood these readers would have had one.
9a84e7c keeps serving readers that are late because of floods. On cold nodes it still refused 3,228 of the gateway's 25,050.

## Two checks that had been loosened

**One context for each provider, if a hash is in 2,000.** Rule 2 allows that, because all of a provider's contexts in the workload have the same protocols, and a provider with none listed is still caught. But it was wider than the protocol: it excused `crowded-hash`, whose four providers always fit with 64 each. It now needs 32 providers too, and has a test.
The checker still takes "some were left out" for the whole answer and not for each provider, and knows nothing of classes. The scanner's tests check both.

**The tests of crowded buckets.** The new ones are stricter on bytes, classes and markers. They had lost two things: that a popular key keeps its 64 contexts where there is room, and that an old class survives behind many newer contexts when there is none. Both are back.

## A scenario that tested nothing

`fronts-apart` cut the fronts from each other, and they no longer talk. `fronts-in-zones` keeps that cut and its conditions, and also leaves each front only the nodes of its own zone, so that two of every three streams go silent.
