# One passing 404 hid the CAR mirror's entries for an hour

Found by a model that did not write the code.

- **Showed:** `takeover/passing-404-ends-mirror-search`: acknowledged content read "nobody", also after `provider reset`.
- **Cause:** The search for the advertisement that names a mirror's file took a missing advertisement for the chain's start.
- **Fix:** The search keeps its place. It reports nothing as absent until that advertisement has been missing for 2 s, and asks for it again whenever entries are wanted, at most every 2 s.
- **Test:** `TestAPassing404EndsNoSearchForAnAdvertisement`.
