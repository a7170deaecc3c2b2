# An IPv6 address stopped its chain at a worker without IPv6

Found by a model that did not write the code. It came with the fix of [full-descriptors-delete-providers](full-descriptors-delete-providers.md), and was never released.

- **Showed:** `chains/ipv6-address-stops-chain`, and with `MODE=skip`, `MODE=silent` and `MODE=fork`. Nothing was superseded, postponed, hidden or forked.
- **Cause:** The kernel gives the same error for no IPv6 as for no free port. That counted as the worker's own fault at any libp2p address, even one that had never answered, and took the place of the primary address's answer.
- **Fix:** A failure that an address alone can cause is the worker's own only at an address that has served the chain. For a block, it never replaces another address's answer.
- **Test:** `TestAnAddressThatNeverServedMakesNoFailureTheWorkersOwn`.
