# A fallback that named nobody could end the search

Found by a model that did not write the code.

- **Showed:** `clients/empty-fallback-ends-the-search`: an empty list beside an unknown field, or an error with status 200. Seen once each: a padded list, blank lines, `[null]`, a router that broke off in its first record, and a body that passed `--public-addrs` unfiltered.
- **Cause:** The gateway knew a few short forms of an empty answer, took all else for providers, and sent an empty one by a way that had no filter.
- **Fix:** `judge` reads until a whole record names a peer ID, and only that ends the search. A body with no list of records is a failure, also from a lone fallback. Records without an ID are the reply of last resort. Every body leaves by one way, and takes memory as it is read.
- **Tests:** `TestSeveralFallbacksAreAskedInOrderUntilOneKnows`, `TestNoAnswerOfSeveralFallbacksPassesUnfiltered`.
