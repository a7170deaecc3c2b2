# Late permission for a mirror choked every catalog member

**Found by** a model that did not write the code (`chains/late-mirror-chokes-catalog`).

**How it showed.** Two publishers of 30,000 advertisements were allowed after their announces. Members took gigabytes and held up every other provider, and did so again after each restart.

**Cause.** For each advertisement that a list passed, `tx.pass` deleted the range from the list's start. Pebble splits n nested ranges into n²/2 pieces, again after each new one.

**Fix.** A step deletes one range, which starts where the last one ended. The other range deletions and scans were read for the same mistake:

- A range of up to 64 rows is deleted row by row. A removal during a reset made a range deletion for each context.
- A live chain checks and empties a list once in a step, and not for each advertisement.
- Merging a rebuild covers what it has moved with one range, so that later steps do not scan past each deleted row.
- The ranges of superseded shard maps no longer nest.

None of this changes a row, so it also holds when an old log is replayed.

**Cost.** An open list stores one more number, under rules 6.

**Tests.** `TestLongChainsMakeFewRangeDeletions`. `TestAMemberThatReplaysAnOldLogHasTheTableOfOneThatSavedIt` has a log that 949f21bb wrote.
