# The history lacked `front forget`

Found by a model that did not write the code.

- **Showed:** `operator/history-lacks-front-forget`.
- **Cause:** The command never recorded itself.
- **Fix:** It does, and takes `--reason`.
- **Test:** `TestStatusMissesDeadFronts`.
