# `provider allow` left a provider hidden

Found by a model that did not write the code.

- **Showed:** A provider was denied and allowed again, after a publisher that it no longer had went silent. It stayed hidden. No release had this.
- **Cause:** The rule that [revoking is no sign of life](revoking-shows-silent-provider.md) kept any hidden provider hidden.
- **Fix:** It does not apply when a denial ends.
- **Test:** `TestAllowingShowsAProviderWhoseRevokedHostIsSilent`, and `chains/allow-leaves-provider-hidden`.
