# Keeping a removal across a fork

## The problem

A removal left a mark that went with the rows of its context, and those were dropped once they were 10,000 advertisements old. So a chain could begin a context, remove it much later, and fork from just before the removal. The next reset brought the content back for good. We had [written that down as the price](wrong-answers-check.md#what-did-not) of bounding the rows.

It was not. What matters is the age of the removal, not that of the context. A fork from before a forgotten removal can be declined, as one from before a forgotten row already was.

| Option | Verdict |
|---|---|
| Keep every mark for ever | Exact, and a chain that adds and removes grows without bound. Not built. |
| Decline every fork from before any removal | Needs no mark, but stops an ordinary publisher that has lost its last few advertisements. Not built. |
| **Keep a context's rows until its removal is old, and then move the horizon up to the removal** | Every fork is then either followed with its marks kept, or declined. The bound on rows stays. |

## The rest of that kind

We found the first four by reading the code, and the last two with `TestRemovedContentNeverReturnsAcrossForks`, after 774 and at most 1,200 runs.

| Fault | Fix |
|---|---|
| Whether a removal came before a fork was decided by two workers' wall clocks, and the step that told of the fork could be lost | The ledger compares places in the chain, and sees a fork by itself. |
| A chain that is read again leaves out its removed contexts, so their removals found nothing to mark | A removal that is read again moves the horizon. A fork from before it waits for the operator. |
| A removal by a signer who later lost that right was kept only for 10,000 advertisements | A change of signer keeps marks for good, as a change of publisher did. |
| Rows of release 92966d8 do not name their context | Removing such a context leaves a record under its ID. |
| A rejected advertisement has no row, so a fork from one had no age | Its mark holds its place in the chain. |
| `allow-publisher` rewinds a chain, which then had no cursor to fork from | A rewind counts as a fork. |

After that 4,000 runs of 40 steps passed. We then gave the test a mirror, and it failed at its second run.

| Fault | Fix |
|---|---|
| A mirror went on waiting for the chain's former tip if that had been rejected on the second reading. A later walk met it, and took an old head for new. This needed no fork. | Passing the tip ends every publisher's wait. |
| A mirror can be on another branch, or take over a removed context's rows, and its chain knew nothing of the other's forks | A provider with two active publishers keeps its marks for good. |
| After 2,438 runs: a mirror forked from a rejected advertisement, and only the other chain knew how old that was | The age comes from every publisher of the provider. |

After the last fix 1,500 runs of 40 steps passed. The last fault took more runs than that to find, so others may remain.

A removal that 92966d8 itself applied left no record. If its chain forked from before it and was then reset, the content returned, as it did in that release. [A later check](wrong-answers-third-check.md) fixed that, and found more.

## Lasting failures in the model tests

Commit 4299a99 had let each piece of entries fail only once, since a lasting failure may supersede an advertisement and the models did not allow for that. Now any piece may fail again and again unless the chain goes on to remove its context, and both models have a context that is never removed. In half of its runs `TestChainsMatchModel` lets the others fail too, and then demands the exact state at the end. We expected that to find a fault. It found none in 2,500 runs.
