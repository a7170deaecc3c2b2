# A restore brought back retired credentials

Found by a model that did not write the code.

- **Showed:** `operator/restore-revives-retired-credentials`. A restore with the first day's copy of the credentials succeeded. The cluster ran on stolen credentials, its pin had changed, and status said `Healthy`.
- **Cause:** Any credential that a leader had run with unlocked the archive, and nothing compared it with later ones.
- **Fix:** A credential keeps all its earlier sets, and the archive has an object for each set that a leader has run with. So a restore, and `archive verify --archive`, refuse if there is an object that the credential does not account for. `--accept-rollback` overrules that. A backup's restore sees no credentials, so status names it as a problem if processes that trust only the first set serve a key of a later one.
- **Limit:** After a backup's restore nothing shows old credentials if no key was derived from the new ones.
- **Tests:** `TestAnArchiveIsNotRestoredWithCredentialsThatHaveBeenReplaced`, `TestCredentialsFromBeforeAPinsKeyAreAProblem`.
