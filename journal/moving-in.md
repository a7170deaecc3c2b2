# Importing another indexer's providers

**Problem.** A new index learns of a publisher only by its announce, and Curio never repeats one. An operator had to allow 420 providers by hand, wait for each to publish something, and guess when readers could come.

- **Starting a chain.** An operator's credential could not announce. Posting to a worker's URL needs a second network path and meets the announce rate limit, so the ledger got an order that announces. All rights are committed before the first chain starts, since one chain may hold several providers.
- **Reading the list.** go-libipni's `ProviderInfo` fails a whole list on one address of an unknown protocol. The import has its own small type, and a test writes the list with the library's.
- **Complete.** A busy chain is never idle, so "no lag" may never come. The list gives each provider's last advertisement, which is a fixed goal: once lookups show it, this index has what the other had.
- **Enough.** The list has no sizes, so the share counts providers, not content. The default is all of them, because a missing provider reads as "nobody has it".
- **Trust.** Indexers by default let any key publish for any provider, so the list may name a publisher that should have no such right. Each such grant is printed, and there is a dry run. A denial here always stands. The right to sign is [now given separately](serving-and-signing.md).

From one local cluster into another, on three cores with the publishers: 420 providers and 4.3 million hashes took 7 s, and both listed the same contexts for every provider.

## What the list leaves out

This is from the source of storetheindex at f66194e7. The tests use a server that answers as that code does, and not storetheindex itself.

- **Blocks.** `AllProviderInfo` says in its comment that it returns allowed providers, and returns all. Only `/providers/ID` applies the policy, with a 404 that it also gives for inactive ones. So the import asks for each, and any other failure stops it. Leaving a blocked provider out is not enough, since an open index takes its next announce: it is denied. If every page is a 404, that is more likely a proxy than a policy, and nothing is changed.
- **Earlier publishers.** Its registry overwrites the publisher and keeps the content. Where the old advertisements are in a chain that we read, we reject them for lack of a right, and used to print that and still say `Ready`. A chain keeps only its last rejection, so the import now reads the marks, and counts that provider as waiting. Granting the right by itself would let any listed publisher speak for any provider.
- **What nothing shows.** A chain that no listed provider uses cannot be found: the API has no history, and its count of entries is an estimate for the whole store. So `Ready for readers` needs `--earlier`, if only as `none`. An earlier chain is read to its head before the present one starts, since that may remove from it.
