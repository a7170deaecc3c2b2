# A busy service gave its chain to another index at the same URL

Found by a model that did not write the code.

**How it showed.** A proxy was pointed at a second index, which got the whole chain without `ShareChain` (`publish/busy-service-gives-other-index-the-chain`). An idle service with `ShareChain` never gave it (`publish/run-ignores-share-chain`).

**Cause.** `Run` asked who answered only every 5 s, and announced in between. An index that knew the publisher then passed for the old one, whatever its name. That check did not look at `ShareChain`.

**Fix.** A different name is a different index. It is asked before every announce, by `Run` and `Settle` alike, and heeds `ShareChain`. The server refuses the head to an index of another name, in case the URL changes hands between the two requests. It costs one request for each announce.

**Tests.** `TestABusyServiceGivesAnotherIndexItsChainOnlyIfAgreed`.
