# One address could keep a worker busy outside its queue, and fill the log with refused announces

**Found by** a model that did not write the code, in part by reading.

**How it showed.** Handlers of long paths and large announces ran by the hundred, on goroutines that the queue did not count (`guards/long-id-starves-worker`, `guards/announce-memory-bomb`). Every announce that got 403 had gone through Raft first.

**Cause.** Nothing bounded running handlers by address. An announce cost the same allowance whatever its size, and was decoded before any gate. A client that hung up freed its place while its query went on. Only the ledger knew the policy.

**Fix.** Running handlers are bounded by address. Large announces cost more of the allowance, and four are decoded at a time. A request keeps its place for 2 s after a hang-up. The worker asks for the policy before it sends an announce, which costs each one a query.

**Tests.** `TestHandlersThatOutliveTheirConnectionsAreBoundedByAddress`, `TestLargeAnnouncesUseUpMoreOfTheAllowance`, `TestHangingUpFreesNoPlaceWhileTheCatalogIsAsked`, `TestAnnounceThatThePolicyRefusesNeverReachesTheLog`.

**Announces past the limit of publishers** still reached the log of an open index that was full, as a model that did not write the code saw by reading. The query that comes first tells the worker of that refusal too. The others, for lengths, are made while decoding. `TestAnnouncePastTheLimitOfPublishersNeverReachesTheLog` shows it.
