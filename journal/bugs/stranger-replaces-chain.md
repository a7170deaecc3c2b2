# A stranger could wipe or revive a provider's content

**Found by** a model that did not write the code (`chains/first-address-is-trusted`, `chains/long-outage-lets-stranger-fork MODE=add`).

**How it showed.** A stranger who had relayed a chain before its provider announced it then served an earlier chain of the same key, whose removal wiped acknowledged content. And once a provider had been down for 30 s, any stranger could add what that provider had once signed.

**Cause.** The first address was trusted to replace the chain, although another served the true one. Silence gave any address the right to a fork that only added. Both were kept because an honest move looks the same. But the index need not tell them apart: it can wait.

**Fix.** An address that the key does not confirm replaces a chain only if no other has ever served a head. The ledger stores that fact, a worker asks each new address once even while the chain is busy, and it asks all again before a fork. Every other fork waits whole, for proof or for `provider accept`, which names one head and ends when the chain next moves.

Three other ways to replace a chain obey the same rule: a rebuild (also to an empty chain), a head whose earlier advertisements are "missing" under `skip-missing`, and a branch from an advertisement that a mirror had applied, which was not seen as a fork at all.

**What was weighed.**
- A listed host still counts as proof, since stock providers list their libp2p port and publish on another. A second server on that host now holds it up.
- Letting the first address fork once all others serve the fork too would need a complete list of them, which a stranger can flood.
- Workers start no provisional branch. The ledger keeps its check of them for old logs and open lists.

**Cost.** An honest fork without proof needs the operator if the provider ever had two addresses, or if a stranger ever relayed it. A fork at the only address waits for dead announced addresses to time out. Rules 6, encoding 9.

**Tests.** `TestHomeForksOnlyIfNoOtherAddressHasEverServed`, `TestSilenceAloneLetsNoAddressFork`, `TestReplayInAnOutageChangesNothing`, and those in `chain/stranger_test.go`.
