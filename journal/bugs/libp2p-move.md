# A libp2p publisher that moved was not followed while its old process ran

**Found by** a model that did not write the code.

**How it showed.** The new address never got a request, and removals made there were not applied (`chains/libp2p-move-not-followed`).

**Cause.** All of a publisher's libp2p addresses were dialed from one host, which reuses any connection that it has to a peer ID.

**Fix.** Each of a publisher's libp2p addresses has a *lane*: a host, shared with other publishers, that dials this peer at that address alone.

**Test.** `TestProviderThatMovesIsFollowed`.
