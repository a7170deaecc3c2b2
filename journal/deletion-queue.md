# Deleting rows from a queue

## The problem

The ledger found the rows that it could drop by a sweep, which read a context for each advertisement's row and each sample. That was most of a member's random reads under ingestion. At its 1,200 rows a second, one pass over 2 billion contexts would take 22 days.

## The design

[What may be dropped](forgetting.md) is unchanged. Only the way to find it is new.

- A context has the key of its first advertisement's row. An index, by generation, has the others, and its samples.
- A removal queues those. A row that has no live context is queued at once.
- Each chain has its own queue, in the order in which rows stop being among its last 10,000. A pass takes what is due from each, and skips the rest with one seek.
- An entry is only a hint. The row is judged afresh, and one that must stay for now, such as the cursor's, stays in the queue.
- A rebuild's swap leaves the old contexts in place, under a number that nothing uses. Upkeep then queues their rows, and deletes them.

A step takes 256 rows, and twice as many more as were queued since the last, up to 4,096. So deletion keeps up however seldom steps come. `TestDeletionKeepsUpAndReadsOnlyWhatItHasForetold` gives it one step for 1,100 advertisements, and a fixed share of 16. Without the extra rows, 2,228 of 2,400 stay in the queue. It reads under two rows for each that it deletes, and no context. `Ledger.Reads` names them beforehand, so that members can read them ahead.

That first failed for contexts with many advertisements. A removal counted three rows for all the later ones, and each takes two visits. With 25 to a context the pass never got through the removed contexts, and so never came to the queue of any chain: 6,000 of 6,000 rows stayed. A later advertisement now counts its two visits when it is linked (`TestDeletionKeepsUpWithContextsOfManyAdvertisements`).

Scans must step over deleted rows until a compaction, and a queue is deleted from its front. So a run of more than 64 also gets a range deletion.

The leader no longer slows upkeep while lookups are served. That was for the sweep's reads.

## Options

None but the chosen one was built. The bytes are estimates for an upload.

| Option | Verdict |
|---|---|
| Keep the sweep, and ask the removals in place of the contexts | No random reads, but it still reads the whole table for every eighth of it that changes. |
| An index entry for every advertisement | Simplest, but about 25 bytes and a third write, against 12 bytes in the context. The table would miss its 250. |
| A linked list through the rows of a context | A restarted chain applies an advertisement again, which would cut the list or close a loop. |
| Each chain's step deletes what has become due | It needs no pacing, but puts a seek and cold reads before every acknowledgement. |

## What is still swept

Marks, chains, list items, signers and postponed entries. They grow with peers and their troubles, and not with content, and they go stale in many ways that nothing sees at the time. That pass is due as seldom as before, once the changes reach an eighth of the table, since it steps over the deleted mark of every advertisement.

## How leaks are caught

Nothing reads the whole table any more, so a row that nothing leads to would stay for ever. `tape.Audit` does, in tests: every row must be linked or queued, and every link must lead somewhere. It runs after generated tapes, and wherever a model test lets upkeep finish.
