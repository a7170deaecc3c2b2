# Slow answers kept lookups at a frozen relay

Found by a model that did not write the code. No release had it.

**How it showed.** One of two relays was stopped while the index took 0.9 s over each answer. Lookups that had gone to it timed out, in Go and in TypeScript.

**Cause.** A reader [does not leave a silent relay while its link is full](../repeated-posts.md), since the index can fill it. Any late answer counted as a full link, also one that was late at the index.

**Fix.** In that case the reader asks its other relays for 16 KiB of their own, and the silent one once more. It leaves only if the 16 KiB arrive within 0.75 s, and still nothing comes from the silent relay. The index has no part in either. The same examination now also decides whether a relay is down, which had a request of its own.

**Cost.** Such a lookup moves after about 4 s. A link that really is full gets up to 16 KiB more from each other relay, for each examination. An index that starves one relay's connections for 2.75 s, while another's get through, could cause a move.

**Tests.** `TestSlowAnswersKeepNoLookupAtAFrozenRelay`, its namesake in `js/test/relay.test.ts`, and `clients/slow-answers-keep-frozen-relay` for both clients. `TestAStarvedConnectionShowsTheIndexNoRepeat` still holds.
