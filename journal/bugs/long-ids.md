# A long CID, peer ID or address from outside took a worker's cores or memory, or stopped a chain unseen

**Found by** a model that did not write the code.

**How it showed.** Twenty announces by a stranger stopped all ingestion, past a restart (`guards/head-link-burns-worker`). Announces of 1 MiB took gigabytes (`guards/announce-memory-bomb`), and long paths starved a worker (`guards/long-id-starves-worker`). A link of megabytes hung its chain with no reason, swelled status, and ran all members out of memory (`guards/long-link-stalls-chain-silently`, `ingest/long-link-unchecked`, `chains/huge-chain-rows-end-members`).

**Cause.** Lengths were checked where a value was used, by four separate guards. Heads, paths, an announce's addresses and links in binary had none. Base58 and base36 decode in quadratic time, and a multiaddr takes a hundred times its size.

**Fix.** Package `outside` checks the length before it decodes, and the worker, the gateway, `hashlist` and the importer go through it. An announce's first 32 KiB of addresses are read. A link that is too long becomes a short stand-in where it is decoded. Refusing the whole block was the other choice, but would lose a sound advertisement for its `PreviousID`: with the stand-in the chain waits at the link itself, names the limit, and `provider skip` passes it.

**Tests.** `TestLongLinkInAHeadIsNotDecoded`, `TestLongLinkIsNeverPassedOn`, `TestAnnounceTakesLittleMoreMemoryThanItsSize`, `TestRefusalNamesItsLimit`, the worker's `TestBadRequests` and the gateway's `TestStatusesAndTypes`.
