# A host that may only serve could list itself, or change its provider's port

Found by a model that did not write the code.

- **Showed:** `takeover/serving-host-adds-itself`, and with `MODE=address`.
- **Cause:** No signature covers a list of extended providers as a whole, or the borders between addresses and metadata.
- **Fix:** Under such a host's head, a new extended provider waits for `provider accept` (rules 8). Borders are taken from the signed bytes. [The decision](../what-a-host-can-change.md) has the options.
- **Test:** `TestAPublisherThatOnlyServesAddsNoExtendedProviderUnasked`, `TestAHostMovesNoBorderBetweenSignedFields`.
