# A web page could read a private index through its visitor's copy or gateway

Found by a model that did not write the code.

- **Showed:** `clients/web-page-reads-private-copy`, in Chromium. A gateway with a key had the same hole.
- **Cause:** Both lend their key to whoever reaches them, and allow every origin.
- **Fix:** A copy with a key, and a gateway with one on loopback, refuse a request whose `Origin` is not loopback, or that is marked as cross-site. Leaving out the CORS header would not do, since a page can make its own name lead to loopback. So `Host` must be an IP address, a name outside the public DNS or the server's own. Origins under `.localhost` are refused, since Kubo serves anyone's pages there. A gateway on another address is a public service, and stays open.
- **Tests:** `TestPagesFromElsewhereAreToldFromLocalPrograms`, `TestAKeyedCopyRefusesOtherSitesOnEveryEndpoint`, `TestAGatewayLendsItsKeyToNoOtherSitesPage`.
- **Cost:** neither knows whether its index is private, so this also holds for a key that only has a floor.
