# A publisher could store megabytes with its chain, and the sweep then ended every member

**Found by** a model that did not write the code (`chains/huge-chain-rows-end-members`).

**How it showed.** 150 publishers each named a chunk with an inline link of 3.5 MB. A minute later all three members ran out of memory, and again after each restart. A still longer link made a step too large, and the chain retried it without a word.

**Cause.** No field of a step had a bound. A step of the sweep read 1,024 rows of any size, and kept them all. Only a refusal for a quota was put on a chain's record.

**Fix.** The ledger bounds every field, and a step of the sweep by bytes. Rows that are already stored are trimmed as they are read. Any refusal that a retry would meet again makes the chain wait, with the reason.

**Test.** `TestEveryFieldOfAStepIsBounded`, `TestHugeRowsOfTheThirdRulesAreReadAFewAtATime`, `TestARefusedStepShowsAsWaiting`.
