# A lookup behind 255 that wait was held up for 42 ms, and its test had been loosened

**Found** by a model that did not write the code, which [compared the tests](../wrong-answers-fourth-check.md) before and after the read path was rebuilt.

**Cause.** A connection's window that is full of answers which do not come doubles every 10 ms, and needed four steps.

**Fix.** Only the first step waits 10 ms. While still nothing comes, the next ones wait 4.

**Test.** `TestHundredsOfLookupsThatWaitHoldUpNoOthers` has its limit of 30 ms again.
