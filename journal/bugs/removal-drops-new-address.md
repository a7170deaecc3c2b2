# After a skip, `--remove` silently dropped the new `--addr`

Found by a model that did not write the code.

**How it showed.** A run with a new address was skipped at the quota. The provider removed that context, every run exited with 0, and lookups kept the old address (`publish/removal-drops-new-address`).

**Cause.** Missed addresses were repeated only with a stage of a replacement.

**Fix.** `Settle` also repeats them once their advertisement is withdrawn.

**Limit.** It repeats nothing after a fork, since the other branch may have given newer addresses.

**Test.** `TestAddressesOutliveTheRemovalOfASkippedContext`.
