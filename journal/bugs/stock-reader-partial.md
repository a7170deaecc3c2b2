# IPNI's own private reader gave empty or partial answers without an error

**Found by** a model that did not write the code (`tools/stock-client-partial-answers`).

**How it showed.** go-libipni's `DHashClient` found nobody while content moved between contexts, lost providers when its node was stopped, and left out a provider that it first met while a worker or the catalog was down.

**Cause.** Its lookup is several requests, and it skips each provider for which any but the first fails or finds nothing.

**Fix.** A node answers `/metadata` for a removed context for 10 s more, unless its provider is denied. It keeps 32 MiB of them, and reads at most 1,024 for one write. A server that is stopping refuses `/encrypted/`, which the reader reports, and stays up until the later requests have paused for a second.

For the worker and the catalog, the first request is the only one whose failure the reader reports. So a hash that has providers is answered only if the leader, confirmed by a majority, has said within 0.1 s that a worker is up and not stopping. Otherwise it waits 2.5 s for that, and gets 503. The reader then never caches a failure as absence. A worker that is told to stop says so, and serves on for 1.25 s. We had thought that the first request could not be refused, since the read side does not know what a reader has cached. It need not know: it refuses for all.

That fix had a bug, found by a model that did not write the code (`clients/front-without-catalog-fails-stock`): a front that had lost only its own way to the catalog refused all such lookups. A server that gets no word asks nodes to ask for it.

**Cost.** In format `ipni`, this reader finds no providers while the catalog or every worker is down, even one with a full cache. It gets errors. Each server that it asks sends the leader up to ten requests a second.

**What remains, and only its code can mend.** In go-libipni v0.10.0:

- `FindAsync` (find/client/dhash_client.go) returns the error of `FindMultihash`. Those of `fetchMetadata` and `GetResults` are logged and followed by `continue`. Its only other error is the caller's context ending while a result is handed over.
- `httpSource.Fetch` (pcache/http_source.go) returns no provider and no error for any status but 200 and 404. `fetchMissing` (pcache/provider_cache.go) goes on after every error but a cancellation, a timeout too, and then stores the provider as absent until the next refresh.

So no status, body, delay or broken connection of a later request can become its error. A server that dies after the first response, or a link that fails only between the reader and the workers, cannot be foreseen by that response. A killed worker also counts as up for 2 s. `hushdex gateway` gives such programs whole answers or errors.

**Test.** `TestARemovedContextIsStillFoundByItsAlias`, `TestRemovedContextsAreKeptWithinTheirTimeAndMemory`, `TestAServerThatStopsLetsStockLookupsEndAndBeginsNone`, `TestAStockLookupThatFindsProvidersBeginsOnlyWhileAWorkerCanDescribeThem` and `TestANodeLearnsWhetherAWorkerCanDescribeProviders`.
