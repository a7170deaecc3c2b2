# A malformed block was taken for the start of its chain

**Found by** a model that did not write the code (`chains/malformed-ad-cuts-the-chain`).

**How it showed.** One advertisement spelt its link `PreviousId`. The unapplied ones before it, with a removal among them, were silently dropped, and the chain was `idle`.

**Cause.** `salvagePrevious` took any map without `PreviousID` for a first advertisement.

**Fix.** Such a map starts a chain only if it has all of an advertisement's required fields, and no unknown one that could be a link. Otherwise nothing shows what comes before it, and the chain waits there.

**Cost.** A malformed first advertisement may need `provider skip --drop-earlier`.

**Test.** `TestOnlyAnAdvertisementsOwnFieldsShowTheStartOfAChain`.

**The fix had a bug**, found by a model that did not write the code (`chains/upgrade-strands-malformed-start`). It refused any unknown field, so a chain whose first advertisement had a short note could not be rebuilt.
