# An `Override` without providers did not hide the provider's extended providers

**Found by** a model that did not write the code (`publish/ipni-spec-mismatches`).

**How it showed.** They were returned for that context, against the specification.

**Cause.** The ledger dropped the flag with the empty list.

**Fix.** It keeps the flag.

**Test.** `TestAnOverrideWithoutProvidersIsKept`.
