# Frequent bases were never deleted

Found by a model that did not write the code.

- **Showed:** `clients/frequent-bases-are-never-deleted`: 13 bases after 50 s.
- **Cause:** Each base's grace ran from the newest base.
- **Fix:** It runs from the first complete base after it.
- **Tests:** `TestEachBasesGraceRunsFromTheOneThatReplacedIt`.
