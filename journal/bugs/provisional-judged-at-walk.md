# A provisional branch removed a context that was added after its walk

**Found by** a model that did not write the code (`chains/provisional-backlog-removes-later`).

**How it showed.** A stranger replayed an earlier chain that removes a context which did not exist, so it altered nothing. While its entries failed, the provider's new publisher added a context of that name. The replay then wiped it.

**Cause.** The worker judged the branch once, during its walk. The ledger applied whatever it was sent.

**Fix.** The ledger checks each advertisement of a provisional branch as it applies it. The worker makes the same check on each batch, and walks again if that fails. The walk then declines the head in the usual way.

We first thought of only making the chain wait at the refused advertisement. It would then have waited even after the provider's own address served that head, because a head that is in the backlog is never judged again.

**Test.** `TestAProvisionalBranchIsJudgedWhenItIsApplied`.
