# Revoking a silent host brought its provider back into answers

Found by a model that did not write the code.

- **Showed:** `chains/revoking-shows-silent-provider`, and with `MODE=moved`. The provider stayed listed, with no publisher that answered.
- **Cause:** A provider was hidden only while the most present of its permitted publishers was silent. Without the host, none was.
- **Fix:** Under rules 8, a provider that is hidden stays so while a revoked publisher is silent and no permitted one is present.
- **Test:** `TestRevokingASilentHostShowsNoProvider`.

Unsetting `hide-after` does not by itself show such a provider, since no chain speaks for it. Any later change of its policy does.
