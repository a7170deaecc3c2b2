# An extended provider without metadata was not read as the IPNI specification says

**Found by** a model that did not write the code.

**How it showed.** An advertisement that left the optional field out was rejected with its entries. One that left it empty gave the provider each context's metadata, so a protocol filter lost it (`publish/ipni-spec-mismatches`).

**Cause.** go-libipni's schema requires the field, and its reader takes the context's metadata.

**Fix.** A missing field is filled in before that schema sees the block. In a provider's own list, another peer without metadata takes the advertisement's. A context's list still follows the context's metadata, which that advertisement has just set: copying it would count against the list's size, and could reject entries that are accepted today.

**A regression,** found by a model that did not write the code. The copies in a provider's own list counted too, and got an honest advertisement with 30 peers rejected (`chains/inherited-metadata-rejects-ad`). So they are made only if the list then fits whole. A larger list follows each context's metadata.

**Tests.** `TestExtendedProviderMayLackMetadata`, `TestExtendedProvidersTakeTheAdvertisementsMetadataIfItFits`.
