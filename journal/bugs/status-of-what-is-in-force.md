# Some advertisements had a status that was not true of them

**Found by** a model that did not write the code (`chains/in-force-reads-unknown`, `chains/stuck-mirror-masks-rejection`).

**How it showed.** A list of extended providers that was in every answer read as unknown. A rejected advertisement read as waiting, with a stuck mirror's error.

**Cause.** The sweep kept only the rows of live contexts. Any chain's wait outranked a rejection.

**Fix.** The rows that gave the present addresses and lists stay. Once a publisher with the right has passed an advertisement, only its provider's publishers count, and a wait does not outrank a rejection.

**Test.** `TestAdvertisementsThatAreInForceKeepTheirStatus`, `TestOnlyAProvidersOwnPublishersSetAStatus`.
