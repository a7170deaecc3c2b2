# Changes of metadata outgrew a full group's reserves, so `group add` never ended

Found by a model that did not write the code.

- **Showed:** `catalog/updates-outrun-full-group`. While one group was full, a provider changed the metadata of 32,000 contexts. The full nodes could not log all that on their way to the new map.
- **Cause:** Only steps with entries waited for a full group.
- **Fix:** Steps that change records wait too, once they add up to an eighth of the smallest reserve, or 16 MiB on large disks. A few still go in, since a chain's later removals wait behind them. The worker cuts a step that was turned away before its first such change.
- **Cost:** Past that size, new metadata shows in no group until the full one is relieved.
- **Tests:** `TestUpdatesWaitForAFullGroupOnceTheyCouldOutrunItsReserves`, `TestOnlyAStepWithMetadataUpdates`.
