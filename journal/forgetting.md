# Dropping rows without letting an old head through

**Partly superseded:** how long a removal is kept, by [forks](forks.md), and the sweep, by [a queue](deletion-queue.md).

## The problem

Two demands pull against each other. Removed content must never return, but after `provider reset` it was back for as long as the chain waited before its removal. And the catalog must not keep a row for every advertisement for ever, although that row was the only thing that made a replayed head harmless.

## Reading a chain again

None of these was measured. They differ in what they promise.

| Option | Verdict |
|---|---|
| Hide the provider until its chain has caught up | Simplest, and needs nothing of the worker. Rejected: one lost block, or days of reading a large chain, would hide all of a provider's content. |
| Keep the old life's live links, and restore only those | Exact, also for old data. But it cannot tell a skipped advertisement from a removed one, and expiry could never drop the links. |
| The worker leaves out what its backlog goes on to remove | Built. The walk has seen the whole chain before the first step, and no fetch is wasted. |

The last is blind when one publisher removes what another added. Only then, the ledger keeps a mark for the removed generation.

The simulation's model had said that a reset provider passes through every stage of its chain again, which is the very fault. It now demands that a context whose removal had been applied is absent.

## Old heads

| Option | Verdict |
|---|---|
| A 12-byte fingerprint for every dead advertisement | Exact, and a tenth of the size. Rejected because it still grows for ever. |
| Remember the chain's height | It cannot tell a short fork from a replay either, and needs the walk to count. |
| Drop dead rows, but keep the first row of each stretch | Built. A walk from a forgotten head must come to a kept row, which is known to be older than something forgotten. |

The cost is that a real fork from over 10,000 advertisements back can look like a replay. It waits and says so, and `reset --forget` is the operator's word.

`BenchmarkTableGrowth` gives 0.8 bytes for each advertisement of a chain that adds and removes, against 219 to 337 for one whose content stays.

The first sweep ran at the pace of publication, 4,096 rows a step. A minute after a load of a million contexts it took 0.15 of a core on each member, nearly half of what the whole stream may use. Nothing waits for a sweep, so it now reads 1,024 rows twice a second.

## What the property test found

We had reasoned the scheme through and thought it sound. `TestRemovedContentNeverReturns` keeps only one to four recent rows and mixes resets, expiry, restores, mirrors and old heads. It passed its default hundred runs, and then failed in nine different ways within a few thousand. Most involved a second publisher of the same chain:

- A mirror's last advertisement counted as the newest, although the other publisher had gone on from it. Now going on from a tip ends it.
- A mirror that had never applied anything had no guard at all. Now it shares the other's.
- A worker's backlog still held advertisements that were applied and then forgotten, and applied them again.
- A rewind marks forgotten advertisements as rejected, and a later walk ended at such a mark as if it were recent.
- A rewind with an old head moves the cursor backwards, so "the walk ended at the cursor" proves nothing.
- Several were the opposite fault, a true head refused for good. One came from a rejected advertisement that has no link to its predecessor, and so looked like the start of a new chain.

After the last fix, 45,000 runs of 50 steps passed. Chains of several providers have only a scripted test.

## What is left

Rows of live contexts stay, since providers poll their status. Under a standing order to skip missing advertisements, a replayed head can end its walk at a withheld one before it meets a kept row. [A later check](wrong-answers-check.md) closed that, and found that a fork could lose a removal.
