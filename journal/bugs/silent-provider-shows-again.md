# A late permission brought a silent provider back into answers

Found by a model that did not write the code.

- **Showed:** `chains/silent-provider-shows-again`: the rejected advertisement came from a CAR mirror, and the provider stayed listed with no publisher.
- **Cause:** Applying any advertisement cleared `Hidden`, while `presence.Review` ran only when a chain's presence changed.
- **Fix:** Under rules 8 only `presence.Review` writes it, and every step reviews the providers that it has changed.
- **Test:** `TestALatePermissionShowsNoSilentProvider`.
