# A web page could read a keyed copy through a gateway that had no key

Found by a model that did not write the code.

- **Showed:** `clients/gateway-lends-private-copy`. [The earlier fix](web-page-reads-private-copy.md) had missed it.
- **Cause:** Such a gateway needs no key, so it did not know that it lent one.
- **Fix:** The copy sends `Hushdex-Keyed` with its layout. A gateway on loopback that has seen it refuses other sites' pages. It checks again when the answer leaves, since a page's own lookup may be the first.
- **Tests:** `TestAGatewayLendsItsCopysKeyToNoOtherSitesPage`, `TestAKeyedCopyAnswersToTheNameThatItListensOn`.
- **Left:** a copy of 7273c2bc does not send the header. If a copy gets a key later, a running gateway learns that only with its next layout, which it asks for once the last is 30 s old.
