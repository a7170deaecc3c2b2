# The index could set a gateway apart by stalling its first download

**Found by** a model that did not write the code.

**How it showed.** A relayed gateway with `--records-mib` asked as apps do until its copy was complete, or for good if the records did not fit. The index could bring either about for one chosen gateway.

**Cause.** What the gateway sent depended on what the index had sent it.

**Fix.** Only its options decide now. With a copy it uses protocol 5 from its first lookup on. An answer that names records waits for the first download, after the request has left, so its timing shows nothing either.

**Cost.** Such a gateway fails lookups, and `/ready`, during a first download that outlasts their timeout. If the records do not fit, it fails the lookups that need the rest, as it already did once they had outgrown its copy. Falling back in either case would be this leak again. The default behind a relay is no copy, which has neither cost.

**Tests.** `TestStallingAGatewaysFirstDownloadChangesNothingThatItSends`, `TestAGatewaysFirstLookupIsLikeItsLaterOnesAndWaitsForTheCopy`.
