# Going back in time dropped a reset that had lowered a quota

Found by a model that did not write the code.

**How it showed.** A limit was raised before the point, and `provider quota --reset` took that back later. The index of `restore --until` had the high limit.

**Cause.** The restore compared only the limits that an order named. A reset names none. A later change of one limit also hid an earlier reset of the others.

**Fix.** It compares the limits that the orders leave in force, with the default quota as the original last had it. It costs nothing.

**Tests.** `TestAResetOfAQuotaIsKeptWhereItLowersALimit`.
