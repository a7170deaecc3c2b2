# `publish --replace` withdrew content that was to stay

Found by a model that did not write the code.

**How it showed.** At a quota, behind a failing proxy, or after a killed run and a restored folder, content of both lists was absent (`publish/replace-withdraws-live-content`, `restore-after-killed-replace-wipes-context`).

**Cause.** All four advertisements were appended at once. An index may pass over the temporary context, and then applied the removal.

**Fix.** [Three stages](../staged-replacement.md), each appended once the one before is acknowledged.

**Test.** `TestAReplacementThatIsPassedOverWithdrawsNothing`, `TestACopyOfTheFolderFromAroundAReplacement`. `TestAnyRunContinuesAReplacement` guards the stages.
