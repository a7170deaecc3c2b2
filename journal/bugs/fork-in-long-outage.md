# In a provider's outage, a stranger could remove its content by replaying an earlier chain

**Found by** reading the rule for moves, and then shown by a script.

**How it showed.** A provider's server was down for 30 s. A stranger announced an address with an earlier chain of the key, which the index had never read. Its removal wiped acknowledged content (`chains/long-outage-lets-stranger-fork`).

**Cause.** The silence of the addresses in use gave any announced address the full right to fork, since a provider that moves with a new chain [looks the same](../addresses.md).

**Fix.** Silence alone gives only the right to add. The ledger says of each advertisement whether it would remove or overwrite anything, and marks such a branch as provisional, so that later heads, other workers, resets and restores keep to the rule. The branch may alter the contexts that it has added itself. For more, the key must name the address or its machine. `publish` signs its address with each head, so it needs no silence at all. At first it signed only the path of its own `--ingest`, which left a folder's other index waiting, as another model showed (`publish/serve-vouches-for-one-index`). It signs the path that is asked for.

**Gaps in that fix,** as another model showed. The signed word did not name the index, so a stranger's announce led one index to the folder that the key has for another (`publish/vouch-lets-stranger-swap-folders`). It names the index. A provisional branch could give all content a first extended provider, or remove what another publisher had added since (`chains/provisional-extends-inherited`, `chains/provisional-removes-other-publishers`). Both count as taking back.

**What it costs.** A stock HTTP provider that starts a new chain on a machine that its advertisements do not list waits at the first one that takes something back, until it lists the machine or the operator runs `provider reset --forget`.

**Still open.** The stranger can add what the provider once signed (`MODE=add`).

**Tests.** `TestReplayInAnOutageTakesNothingBack`, `TestAProvisionalBranchTakesNothingBackThatItFound`, `TestAResetKeepsWhatAProvisionalBranchFound`, `TestAProvisionalBranchLeavesWhatAnotherPublisherAdds`, `TestSilenceAloneLetsAForkOnlyAdd`, `TestServerVouchesForItsOwnAddressOnly`, `TestServerVouchesForEachIndexsOwnPath`.
