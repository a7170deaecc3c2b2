# On a slow link, clients crowded out their own answer

**Found by** a model that did not write the code (`clients/slow-link-hedges-itself`).

**How it showed.** An answer that needed 2.2 s on the link failed every time with "no answer in time", behind its own copies.

**Cause.** A target was heard only once a whole frame was in, so one that was busy sending counted as silent, and was hedged. No loser was stopped.

**Fix.** TypeScript puts off its hedge while a direct answer arrives, as it did through a relay, and opens entries some at a time, since that too must fit in the timeout. In Go, a POST's frame of 64 KiB or more counts as word from its target while it arrives, and its lookups are not hedged. A second copy is left unread unless the first stalls for 250 ms, and is dropped once nobody wants it. All that depends on the bucket alone.

**What remains.** Streams, which a client uses after 16 requests, and long lists of small answers are still hedged on a slow link.

**Test.** `TestALargeAnswerOnASlowLinkIsNotCrowdedOutByItsCopies`, and "an answer that is arriving…" in `js/test/client.test.ts`.

**The fix had a bug**, found by a model that did not write the code (`clients/slow-node-keeps-large-answer`). Both clients waited for any answer that was arriving, so one server with a slow link failed lookups that the others could answer at once. A frame gives its size, so after 250 ms a client knows when it will end, and waits only if that is before the deadline. Through a relay nothing changes, since it takes in the whole answer first. `TestALargeAnswerThatCannotArriveInTimeIsTakenFromAnotherServer` and "an answer that cannot arrive in time…" show it.
