# An import undid the operator's denials, unlistings and revocations

Found by a model that did not write the code.

- **Showed:** `takeover/import-undoes-decisions` and `import-undoes-publisher-decisions`, in all their modes. A denied provider returned, and a revoked key's removal was acknowledged.
- **Cause:** The import planned from rules that it had read earlier, and then gave the operator's own commands. `--earlier` ignored revocations, and an unlisted provider looked like one that nobody had judged.
- **Fix:** An import marks its commands as automatic, and the ledger refuses one that differs from an earlier decision. It remembers an unlisting. The import prints a `Check` line for each refusal. It needs rules 8, so during an upgrade it waits for the rise.
- **Test:** `TestNoCommandOfAnImportChangesADecision`, `TestAProviderThatIsDeniedDuringAnImportIsLeftOut`, `TestAnImportWaitsForTheRulesThatProtectDecisions`.

An unlisting under rules 7 left no mark. A policy's count of widenings hints at one, but `allow-publisher` after `--serve-only` gives the same count, and that is a step of the usual takeover.
