# IPNI's own private reader gave empty or partial answers without an error

**Found by** a model that did not write the code (`tools/stock-client-partial-answers`).

**How it showed.** go-libipni's `DHashClient` found nobody while content moved between contexts, lost providers when its node was stopped, and left out a provider that it first met while a worker or the catalog was down.

**Cause.** Its lookup is several requests, and it skips each provider for which any but the first fails or finds nothing.

**Fix.** A node answers `/metadata` for a removed context for 10 s more, unless its provider is denied. It keeps 32 MiB of them, and reads at most 1,024 for one write. A server that is stopping refuses `/encrypted/`, which the reader reports, and stays up until the later requests have paused for a second.

**What remains.** If the providers URL or a find URL fails after the first request, the reader leaves providers out. It treats a 5xx, a broken connection and a 404 alike, and its cache of providers keeps the failure as absence until its next refresh. So no response of ours can become its error. Nor can the first request be refused beforehand: the read side does not know which providers a reader has cached, or whether it reaches its providers URL. Only its code can mend that. `hushdex gateway` gives such programs whole answers or errors.

**Test.** `TestARemovedContextIsStillFoundByItsAlias`, `TestRemovedContextsAreKeptWithinTheirTimeAndMemory` and `TestAServerThatStopsLetsStockLookupsEndAndBeginsNone`.
