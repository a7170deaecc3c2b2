# Status was Healthy although going back in time had left a chain out

Found by a model that did not write the code.

**How it showed.** A provider had moved after the point of `restore --until`. The new index lacked its later additions and removals. Only the restore's own output had said so.

**Cause.** The later address may be a thief's, so it [must not be followed](until-forgets-later-publishers.md). Nothing kept the fact that it was left out.

**Fix.** The restore gives the ledger a row for each such chain, which a reindex keeps too. Status lists it as a problem until the publisher announces, the policy bars it, or the operator gives `provider accept-rollback`. It costs one read for each announce. Lookups still show the provider as it was at the point, which is what the operator asked for.

**Tests.** `TestAChainIsLeftOutUntilItAnnouncesOrTheOperatorDecides`, `operator/until-forgets-later-publishers MODE=moved STRICT=1`.
