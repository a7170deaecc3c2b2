# go-libipni's reader kept an old address

**Found by** a model that did not write the code (`tools/stock-reader-keeps-old-address`).

**How it showed.** A large advertisement changed a provider's address, and was skipped after its first parts. Every other reader had the new address.

**Cause.** That reader refreshes a provider only when `LastAdvertisementTime` rises. Neither a part nor a superseded advertisement moved it, although both apply addresses and extended providers.

**Fix.** Under rules 6 they move it if they change either.

**Tests.** `TestAnUnfinishedAdvertisementThatChangesAddressesMovesTheProvidersTime`.
