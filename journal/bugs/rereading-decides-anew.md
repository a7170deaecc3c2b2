# A reset or a reindex decided a provider's history anew

**Found by** a model that did not write the code (`ingest/reindex-stops-at-skip`, `operator/reindex-stops-at-skip`, `ingest/reread-reorders-publishers`, `operator/reindex-reorders-publishers`, `operator/reindex-rejudges-by-new-policy`, `ingest/rewind-ends-at-old-head`, `ingest/deny-reset-allow-shows-removed`, `operator/allow-after-reindex-revives-removed`, `ingest/reread-drops-extended-provider`, `chains/reset-applies-rejected-address`, `chains/late-publisher-not-rewound`).

**How it showed.** All content before a skip was lost, as was that of revoked signers. An earlier publisher's removal and address came last. Removed content showed again, and a rejected address replaced the good one. Status was Healthy.

**Cause.** Both dropped all that the ledger knew of a provider, and read its chains again: under the policy of the day, in whatever order the publishers answered, up to whatever head was served, and guarded by rows that the sweep could drop.

**Fix.** They keep all that was decided, and [only fetch entries again](../refilling.md). Where a chain is still read anew, an advertisement that had no effect gives no addresses when it is superseded.

**Test.** `TestARefillGivesTheAnswersFromBefore`, `TestNothingShowsUntilARefillEnds`, `TestADeniedProviderIsRefilledOnceItIsAllowed`, `TestAnAdvertisementThatHadNoEffectGivesNoAddressWhenItIsSuperseded`, `TestWhatWasDecidedStaysSo`, `TestTheLedgersOfEarlierReleasesOpenWhole`.
