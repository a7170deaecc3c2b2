# Clients spent all their tries on dead fronts, again and again

**Found by** a model that did not write the code (`clients/dead-fronts-spend-all-tries`, `clients/js-stuck-on-dead-urls`).

**How it showed.** With four neighbours of nine fronts stopped, a quiet gateway failed every lookup of some CIDs, and a tenth of TypeScript clients failed all lookups.

**Cause.** The four tries went to neighbours in the list, and only a success refreshed the layout or moved the preferred URL.

**Fix.** In Go, the last try goes to a given URL if the next group has had a failure too, and a failed lookup refreshes the layout from the given URLs, once a second at most. TypeScript spreads its tries over the list, and starts elsewhere after a failure.

**Test.** `TestTheLastTryIsKeptForAGivenURL`, `TestAFailedLookupBringsTheLayoutFromTheGivenURLs`, and "a client leaves URLs that are dead…" in `js/test/client.test.ts`.
