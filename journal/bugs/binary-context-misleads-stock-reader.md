# go-libipni's reader listed the wrong extended providers

**Found by** a model that did not write the code (`tools/binary-context-misleads-stock-reader`).

**How it showed.** A context whose ID was a CID's bytes overrode its provider's extended providers. `DHashClient` listed the overridden ones, with no error.

**Cause.** That client finds a context's extended providers in `/providers` by its ID, as a JSON string. Bytes that are not UTF-8 cannot survive that.

**Fix.** Only `/encrypted/` can give this client an error, and nodes see no context ID. So under rules 6 the ledger marks such a context's sealed record, and `/encrypted/` answers 501. A refresh marks stored ones after the upgrade. The mark is in a field that other readers ignore. The cost is that this client gets no provider at all for such a hash, and that a node learns one bit about the context.

**Tests.** `TestAContextWhoseExtendedProvidersJSONCannotNameIsMarked`, `TestAStockLookupThatWouldMisleadFails`.
