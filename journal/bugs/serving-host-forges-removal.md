# A host that may only serve could remove any context

Found by a model that did not write the code.

- **Showed:** `takeover/serving-host-forges-removal`. The provider's signature of its own entry in a list of extended providers passed for that of a removal.
- **Cause:** The two kinds of signature can cover the same bytes. Only the envelope's payload type tells them apart, and neither this program nor go-libipni checked it.
- **Fix:** Every envelope must have the payload type of its place. [What else a host can change](../what-a-host-can-change.md) was gone through field by field.
- **Test:** `TestASignatureCountsOnlyForWhatItWasMadeFor`, in both directions, and `TestAPublisherThatOnlyServesUsesNoSignatureTwice`.
