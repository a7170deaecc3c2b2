# Taking a right away brought a held provider's removed content back

Found by a model that did not write the code.

**How it showed.** After `catalog open --force`, a provider was held because its chain was stuck before a removal. `provider unlist`, or revoking or denying its publisher, showed it again.

**Cause.** A chain that may not be read no longer counted as behind. One that could still be read caught up by rejecting the removal.

**Fix.** Under rules 6 a chain that was awaited at the opening stays so until it has reached its head, and a rejection after such an order is a doubt. Otherwise only `provider accept-rollback` shows the provider.

**Tests.** `TestTakingARightAwayReleasesNoHeldProvider`, `operator/unlist-releases-held-provider`.
