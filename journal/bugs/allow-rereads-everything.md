# Widening the policy for one provider read a whole chain anew

**Found by** a model that did not write the code (`ingest/rewind-repeats-forgotten-removal`, `ingest/true-head-refused-after-sweep`, `ingest/true-head-refused-after-reread`, `ingest/allow-publisher-misses-chain`).

**How it showed.** Allowing one provider applied another's old removal again, or stopped their chain for good. The right to sign for an extended provider did not reach the chain that needed it.

**Cause.** The rewind voided every mark and forgot the cursor, so a swept advertisement looked new. The chain's tip followed the order of applying, and not of the chain. Only the provider's own publishers were rewound.

**Fix.** The chain keeps its marks, and the cursor and tip that it left. Before that cursor it judges only what the policy rejected. Each chain keeps the row of its last advertisement for each provider. The new signer's chains are walked too.

**Test.** `TestAllowingOneProviderRepeatsNothingOfAnother`, `TestAllowingAProviderLeavesSkipsAsTheyWere`, `TestAnOldHeadDoesNotEndAChainsSecondReading`, `TestAChainGoesOnAfterAProviderWasAppliedLate`, `TestTheRightToSignForAnExtendedProviderReachesItsChain`.
