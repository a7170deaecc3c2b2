# Importing another indexer's providers

**Problem.** A new index learns of a publisher only by its announce, and Curio never repeats one. An operator had to allow 420 providers by hand, wait for each to publish something, and guess when readers could come.

- **Starting a chain.** An operator's credential could not announce. Posting to a worker's URL needs a second network path and meets the announce rate limit, so the ledger got an order that announces. All rights are committed before the first chain starts, since one chain may hold several providers.
- **Reading the list.** go-libipni's `ProviderInfo` fails a whole list on one address of an unknown protocol. The import has its own small type, and a test writes the list with the library's.
- **Complete.** A busy chain is never idle, so "no lag" may never come. The list gives each provider's last advertisement, which is a fixed goal: once lookups show it, this index has what the other had.
- **Enough.** The list has no sizes, so the share counts providers, not content. The default is all of them, because a missing provider reads as "nobody has it".
- **Trust.** Indexers by default let any key publish for any provider, so the list may name a publisher that should have no such right. Each such grant is printed, and there is a dry run. A denial here always stands.

From one local cluster into another, on three cores with the publishers: 420 providers and 4.3 million hashes took 7 s, and both listed the same contexts for every provider.
