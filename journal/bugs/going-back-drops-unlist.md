# Going back in time dropped the command that had stopped a thief

Found by a model that did not write the code.

**How it showed.** The operator stopped a stolen key with `provider unlist`, and restored to before its removals. After `ingest resume` they were applied again.

**Cause.** Of the later changes of policy, only denials and revocations were kept.

**Fix.** The last command for each setting is kept as far as it gives nothing that the restored policy withholds. That adds `unlist`, lower quotas and `skip-missing --off`. An `unlist` that would lift a denial is left out.

**Tests.** `TestOnlyRestrictionsThatStillHoldAreKept`, `operator/going-back-repeats-the-theft`.
