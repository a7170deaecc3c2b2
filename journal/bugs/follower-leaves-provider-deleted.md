# A provider that the followed indexer listed stayed deleted or hidden

Found by a model that did not write the code.

- **Showed:** `takeover/follower-leaves-provider-deleted`, and with `MODE=move`. The publisher worked, and got no request.
- **Cause:** The follower announced only heads that were new here, so neither a return nor a move reached this index.
- **Fix:** It also announces the listed addresses of a chain that this index has forgotten, or polls in vain at others. That announce has the chain's own head.
- **Test:** `TestAFollowerAnnouncesAChainThatThisIndexHasLost`.
