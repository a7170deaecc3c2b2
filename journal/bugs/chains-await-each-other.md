# Chains that were read anew waited for each other, or for an empty one, for good

**Found by** a model that did not write the code (`chains/crossed-orders-deadlock-chains`, `chains/empty-earlier-chain-blocks-reading`).

**How it showed.** Two mirrors each waited to be read after the other. A chain waited for a server that answered 204, and `revoke-publisher` changed nothing. We also found that a waiting chain's announces got 403.

**Cause.** Each provider's order of publishers was kept for ever, and two orders could cross. Only a chain that waited counted as stuck. The worker took any wait for the policy's bar.

**Fix.** A publisher leaves the order once it is read or revoked. No chain waits in a circle, or for an empty one. A waiting chain may announce.

**Test.** `TestMirrorsNeverWaitForEachOtherInACircle`, `TestAfterForgettingAChainWaitsForAnEarlierOneThatHasContentOfItsOwn`.
