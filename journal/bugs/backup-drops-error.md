# A backup could take a refusal for its last page

Found by a model that did not write the code.

- **Showed:** By reading only.
- **Cause:** If the rest of a refusal's text parsed as rows, writing them overwrote the error.
- **Fix:** Nothing is written after an error.
- **Test:** `TestBackupFailsWithAnyPage`.
