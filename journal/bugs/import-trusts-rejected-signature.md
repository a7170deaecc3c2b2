# An import let a host sign because of a forgery that the other index had rejected

Found by a model that did not write the code.

- **Showed:** `takeover/import-trusts-rejected-signature`: the forged removal was applied, and the import said `Ready for readers`.
- **Cause:** It took every advertisement before the listed one for accepted. Hushdex goes on past a rejected one.
- **Fix:** If the list says `PassedOver`, a signature counts only once the other index says that its advertisement is indexed. The host then gets only the permission to serve, and the import names the refused advertisement and is not ready.
- **Test:** `TestAnAdvertisementThatWasPassedOverIsNotTaken`.
