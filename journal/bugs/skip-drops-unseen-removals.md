# `provider skip` silently dropped earlier removals

**Found by** a model that did not write the code (`operator/false-success-cases CASES=skip_drops_earlier_removals`).

**How it showed.** An advertisement got 503 for a moment, and the operator skipped it. A removal before it was never applied, and nothing said so.

**Cause.** Only an advertisement links to those before it, so `tx.skip` moved the cursor past all that the walk had not seen.

**Fix.** Under rules 6 the ledger refuses such a skip without `--drop-earlier`. A chain that has made one, by command or by `skip-missing`, shows a `Gap` in its status until a rebuild reads the rest. So does one that an earlier release left so.

**Cost.** Scripts that skip missing advertisements need the flag.

**Test.** `TestASkipDropsUnseenAdvertisementsOnlyIfToldTo`.
