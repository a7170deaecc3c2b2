# An import read a provider's publishers out of order

**Found by** a model that did not write the code (`operator/import-announce-revives-removed`, `operator/import-late-earlier-deletes-content`).

**How it showed.** An announce started the present chain early, and removed content stayed. An `--earlier` in a second run applied an old removal last.

**Cause.** Only the importer's memory held the order. Its guard looked for removals in the present chain alone.

**Fix.** The order is in the provider's policy, and the ledger holds a chain back until the earlier ones are in. It does the same, by the order in which they last spoke, when a provider is read anew. At first it took a chain that waited its turn for stuck, and a second reset lost the order (`chains/third-publisher-jumps-queue`, `chains/second-reset-loses-order`). A publisher that came after the named ones had no place, and a provider's own retired chain could not be given up (`chains/publisher-after-import-unordered`, `chains/own-earlier-chain-cannot-be-revoked`). A late `--earlier` is refused, with the way to do it.

**Test.** `TestPublishersAreReadInTheOrderInWhichTheySpoke`, `TestTheOrderOfPublishersHoldsForThreeAndOverASecondReset`, `TestANamedOrderOfPublishersGoesOnAndCanBeGivenUp`, `TestAnImportIsNotReadyWithoutEarlierPublishers`.
