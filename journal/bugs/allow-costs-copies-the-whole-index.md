# After `provider allow`, copies read the whole index from the nodes, and stored it twice

Found by a model that did not write the code.

- **Showed:** `clients/allow-makes-copies-read-the-nodes` and `clients/allow-fills-the-copys-disk`.
- **Cause:** A provider is in most slots. The copy counted them as lost, kept their entries, and took a base only if that was begun after it had noticed.
- **Fix:** It [starts over](../copy-repairs.md) from a base that does not withhold the provider. A smaller repair first drops what it will fetch.
- **Cost:** A copy refuses from 54 s after such an allow until it has downloaded the new base.
- **Tests:** `TestALocalCopyTakesAnAllowedProviderFromABase`, `TestABaseReplacesAStoreOnlyIfItHasWhatThatLacks`.
