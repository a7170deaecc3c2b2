# A restored service's removal was confirmed, and the content stayed listed

Found by a model that did not write the code.

**How it showed.** A service was restored from before an interrupted replacement. `Wait` returned nil for the context's removal, and its content stayed listed under the temporary context (`publish/restored-service-keeps-stray`).

**Cause.** Only `Settle` cleared strays, and only those that the index had listed just before the change.

**Fix.** `Publish` notes each removal and replacement in memory. One sweep, which `Run` and `Settle` share, then removes that context's strays, and `Wait` waits for it. `Run` logs the others.

**Limit.** A removal that an earlier process saved does not count, since it may be older than the lost branch. The stray is then logged, and the removal must be repeated. [A later fix](restart-forgets-stray.md) has `Wait` decide that.

**Test.** `TestARestoredServiceWithdrawsAStrayWithItsTarget`.
