# Nodes at new addresses got no lookups while changes waited

Found by a model that did not write the code.

**How it showed.** The archive was away, or the catalog was waiting out a lost panel, and the nodes restarted at new addresses. All were ready, and fronts refused every lookup until the wait ended.

**Cause.** A new address is a new shard map, which only a round makes visible. Fronts and nodes forwarded by the visible map.

**Fix.** The leader sends the addresses that are in the log and not yet visible beside its list of fronts. Servers forward, probe and make layouts with those. That changes no node's place, and each still answers only under its own lease.

**Cost.** One more field in a mesh message. Repair still goes by the stored maps. A front that restarts without the catalog knows only the visible addresses.

**Tests.** `TestAFrontFollowsNodesToNewAddressesWhileChangesWait`, `operator/moved-nodes-wait-with-changes`.
