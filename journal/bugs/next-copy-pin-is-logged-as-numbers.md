# The exporter's next pin was logged as 32 numbers

Found by a model that did not write the code.

- **Showed:** `operator/next-copy-pin-is-logged-as-numbers`.
- **Cause:** Logs in JSON do not use `String`.
- **Fix:** A pin has `MarshalText`.
- **Tests:** `TestAPinIsLoggedAsItIsGiven`.
