# An index made by `--until` could not always be restored itself

Found by a model that did not write the code.

- **Showed:** `operator/until-index-confirms-without-table`: it confirmed changes while its archive had no table. `operator/restored-index-forgets-history`: it deleted its first table, and with that its history.
- **Cause:** The leader waited for a table only at position 0. Expiry spared only a table that was older than a copy of the entries, and a branch's is newer.
- **Fix:** No change is confirmed while an attached archive has no usable table. Where no table is older than a copy of the entries, the oldest stays.
- **Cost:** Changes also wait for the first copy of the table after an attach, and after the store has lost the only one.
- **Tests:** `TestAClusterThatHasPublishedWaitsForItsFirstTableToo`, `TestHistoryIsKeptIfTheFirstTableCameAfterTheEntries`.
