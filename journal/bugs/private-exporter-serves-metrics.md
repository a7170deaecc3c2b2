# A private index's exporter gave anyone its metrics

Found by a model that did not write the code.

- **Showed:** `operator/private-exporter-serves-metrics`.
- **Cause:** The exporter had no audience for them. It also checked keys with code of its own, and only when a request arrived.
- **Fix:** Unless the index is known to be public, `/metrics` is for loopback and `--metrics-allow`. Keys go through `Accounts.Identify`, again when the reply leaves.
- **Tests:** `TestOnlyAPublicIndexsExporterGivesAnyoneItsMetrics`.
