# A repeated `provider allow` succeeded before lookups showed it

Found by a model that did not write the code.

- **Showed:** `chains/repeated-allow-succeeds-early`, for an extended provider while nothing was published.
- **Cause:** The command waited only if the provider was denied, or its own record was changing.
- **Fix:** It also waits if the order is already recorded and some change of records is not yet shown.
- **Test:** `TestRepeatedAllowOfAnExtendedProviderWaitsToo`.
