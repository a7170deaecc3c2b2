# Testing the new ways to read a chain again

## The problem

The chain generator compared answers only after each round. Its model copied the old reset rule by rule, exceptions included, so forks did not go with mirrors, handovers or silence. A reset hid its provider, so nothing could be asked of the time in between. Most scripts that gave a plain reset would have passed without testing anything once it dropped nothing.

A model that did not write [the new rules](one-way-to-read-again.md) wrote these tests from their design, before the code existed.

## What was tried

| Test | What it does | Wrong answers and stalls that it found |
|---|---|---|
| `chains/*-cases`, `swept-turns-escape-rebuild` | About 90 short cases, side by side on one cluster, each aimed at one rule or at one line of the code | 10: lists across forks and across chains, a stale home, a stranger after a deletion, turns whose rows were swept |
| `operator/upgrade-while-reading-again`, `upgrade-cases` | Each of four releases is killed in up to 35 half-finished resets. Its folders, or its backup, are opened. | 6, all in the conversion. One of them came with the fix for another. |
| The older scripts | They now wait for a reset to end, and some also run with `RESET=forget`. | 1: `allow` after a reindex showed removed content. |
| The generator | A model of 150 lines with no exceptions, every feature together, and a reader during each round | 2: a stale home that passed for a restart, and an abandoned head that is followed after a rebuild. It also showed that a mirror made `--forget` ask needlessly, and that a skip meant for a rebuild could hit the live chain. |
| The lab's `reset*` and `reindex` | The standard checker, with no allowance for a reset. `reset` fails on f9691e9 within two seconds. | None |

Again the aimed cases found the bugs, and nearly all came from reading the code for what it assumes: that a row is still there, that a Sequence keeps its order, that a failed request means no head.

## Failures of the generator that were traced

| World | What was seen | Cause |
|---|---|---|
| 513004 | A rebuild of two providers asked, though nobody had taken turns. | The ledger compared the positions of two providers' rows, and an earlier rebuild had renewed those of one. It now compares each provider's own. |
| 513004, one run in 14 | A skipped advertisement lacked its first pieces. | The swap had dropped them, and the skip came before they were fetched again. A swap now ends that wait. |
| 606000 | A rebuild lost the end of a chain that was still served. | A mirror had applied that stretch, so the publisher's own cursor was short of it. The mirror then left the chain, and revoking it did the same. A live chain now passes such a stretch before the swap. Doing so always would have every mirror fetch every advertisement. |
| 617001 | After a rebuild, an acknowledged addition was missing. | An earlier publisher had forked, and only the rebuild followed that. It read that chain first, so a later publisher's older removal won. The live answers showed no difference. It now asks. |
| 638000 | A rebuild changed a context's metadata unasked. | A publisher's only turn was the first pieces of an advertisement that was then skipped, and only whole ones counted. |
| 619001 | A lost advertisement read `waiting`. | The generator checked before the mirror had skipped it too. |
| 501004, 612000 | A rebuild wanted more providers named. | The generator. Its mirror had gone over to another chain or branch, so the demand was right. It now names them, in that case only. |
| 502002 | A chain waited at a 404. | The generator. It served pruned entries again on request, but not those that also had a lost chunk. |

## Wrong guesses

- **"After turns, a rebuild must change nothing or ask."** It also drops an abandoned branch, unasked. The model now applies the present chains in the order in which their advertisements were made, which is right with or without turns.
- **Pruning whatever is removed.** A rebuild reads each chain whole, so it waits for entries that only another publisher's chain removes. The generator prunes only what the same publisher has removed.
- **Skipping wherever a status names a lost block.** The chain may wait at an earlier, pruned advertisement, and a skip loses that one's addresses. The generator now skips by `--ad`, and serves pruned entries again if status asks for them.
- **One time limit for a reset in the lab.** A provider of millions of hashes takes over 60 s while ingestion yields to lookups on busy cores, and repeating the order started it again. The limit is now for each change of its status, and a reindex has time for what was ingested.
