# Some addresses kept Helia or Kubo from a provider that had the content

**Found by** a model that did not write the code (`clients/percent-address-ends-helia`, `clients/helia-router-takes-wrong-address`, `clients/kubo-misses-bitswap-content`).

**How it showed.** One provider's path with a percent sign ended Helia's search for all providers. Helia asked a provider's address for Filecoin pieces in place of its trustless gateway. Kubo never dialled a Bitswap provider that served other content by HTTP.

**Cause.** Helia decodes a path twice, and tries only a provider's first HTTP address. boxo uses only HTTP for a peer that has such an address. IPNI gives a provider one list of addresses for all its protocols.

**Fix.** The gateway and the Helia router drop a path that does not decode again. The router puts the addresses of trustless gateways first. Under a protocol filter the gateway leaves out the HTTP addresses of a record of only Bitswap or Graphsync, if it has another address.

**Test.** `TestAddressesAreSpelledForEveryClientOrLeftOut`, `TestUnderAProtocolFilterAnHTTPAddressNeedsAProtocolThatUsesIt`, and two on addresses in `js/test/client.test.ts`.

**The fix had a bug**, found by a model that did not write the code (`clients/filters-lose-reachable-provider`). The HTTP address gave way to one that `filter-addrs` then removed, so a browser's Helia was told that nobody had the content, or to a private one. The other address must pass the filter and reach as far. `TestAnHTTPAddressGivesWayOnlyToOneThatServesTheReaderAsWell` shows it.
