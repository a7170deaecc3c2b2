# A restore brought back retired credentials

Found by a model that did not write the code.

- **Showed:** `operator/restore-revives-retired-credentials`. A restore with the first day's copy of the credentials succeeded. The cluster ran on stolen credentials, its pin had changed, and status said `Healthy`.
- **Cause:** Any credential that a leader had run with unlocked the archive, and nothing compared it with later ones.
- **Fix:** A leader notes in the archive each set that it no longer trusts. A restore, and `archive verify --archive`, refuse a credential that trusts such a set. `--accept-rollback` overrules that. A backup's restore sees no credentials, so status names it as a problem if processes that trust only the first set serve a key of a later one.
- **First try:** We refused whenever the archive had a key that the credential did not account for. That also refused an archive which had once had unrelated credentials, as `TestSavedArchivesAreRestored` showed.
- **Limit:** An archive has no such note until a leader of this release has run. After the restore of such a one, or of a backup, nothing shows old credentials if no key was derived from the new ones.
- **Tests:** `TestAnArchiveIsNotRestoredWithCredentialsThatHaveBeenReplaced`, `TestCredentialsFromBeforeAPinsKeyAreAProblem`.
