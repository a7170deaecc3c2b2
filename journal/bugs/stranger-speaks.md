# A stranger's address could reject or skip a provider's advertisements, or replace its chain

**Found by** a model that did not write the code.

**How it showed.** An oversize answer got sound advertisements rejected (`ingest/oversize-answer-rejects-ad`). A 404 lost a removal under `skip-missing` (`ingest/stranger-404-skips-removal`). A replayed earlier chain removed acknowledged content while the publisher was up (`chains/other-address-replaces-chain`).

**Cause.** Any address that delivered one block or head became the address in use, whose word was final. And bytes past a limit were taken for the block without being checked against its CID.

**Fix.** Delivering earns an address nothing: [only some speak for the publisher](../addresses.md). An oversize answer is hashed as it is thrown away. It is past a limit only if it is the block, and otherwise a wrong answer, at which the chain waits.

**A regression,** found by a model that did not write the code. Only 32 MiB were hashed, so an honest chunk of 36 MB stopped its chain (`chains/huge-chunk-stops-chain`). Up to 1 GiB is hashed, except from a stranger. `TestChunkFarPastItsLimitIsStillChecked` shows it.

**Tests.** `TestReplayAtAnotherAddressDoesNotReplaceTheChain`, `TestOnlyAnAddressThatSpeaksForThePublisherSaysWhatIsMissing`, `TestAnotherAddressForksOnlyOnceThoseInUseAreSilent`, `TestOnlyTheBlockItselfIsPastALimit`.
