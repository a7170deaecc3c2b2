# Both clients went far past their timeout while they opened answers

**Found by** a model that did not write the code (`record/client-past-timeout`).

**How it showed.** Lookups of a hash with 10,000 contexts took up to 29 s with a timeout of 2 s. TypeScript took 31 s for 40,001 contexts, and ignored `signal` and `close` meanwhile.

**Cause.** The timeout covered only the requests. In Go, large answers waited for an opener without a deadline.

**Fix.** In Go that wait ends at the deadline with `ErrOverloaded`, or at `Close`. TypeScript opens under what is left of the timeout, after its requests have ended, so nothing that it sends depends on the opening.

**Cost.** In TypeScript, an answer of tens of thousands of contexts needs a longer `timeout`.

**Test.** `TestALargeAnswerWaitsToBeOpenedOnlyUntilTheTimeout`, and "the timeout, a signal and close also end the opening…" in `js/test/client.test.ts`.

**The fix had a bug**, found by a model that did not write the code (`clients/js-openings-starve-each-other`). TypeScript opened large answers side by side, so 24 lookups all reached their timeout together and none succeeded. Those of over 32 KiB take turns, and smaller ones do not wait. Lookups for which the time does not suffice still fail. "large answers are opened one after another…" in `js/test/client.test.ts` shows it.

**Under lasting overload** that queue was first in, first out, so every opening began when its time was nearly up, and none ended. A model that did not write the code saw it by reading. Once the oldest has waited half its time, the newest goes first, and one that has ended leaves the queue. "under lasting overload, large answers are still opened in time" shows it, on a clock that counts decryptions.

**In Go, one opening had no deadline**, as a model that did not write the code found (`guards/opening-outlasts-timeout`). In a busy program each of its yields waited behind all other goroutines, so 8,000 contexts took 5 s with a timeout of 1 s. It looks at the deadline every 256 entries, and stops yielding once that has taken 0.1 s. `TestAnOpeningEndsAtItsDeadline` shows the first, and the script both.
