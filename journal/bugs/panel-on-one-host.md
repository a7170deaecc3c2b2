# Without zones, one host could have the whole panel

Found by a model that did not write the code, from reading.

- **Showed:** With 27 nodes on three hosts and no `--zone`, a test gave one host all nine seats. Losing that host together with the catalog would have stopped every lookup.
- **Cause:** Groups were spread over hosts, but the panel only over zones and groups.
- **Fix:** Both use `placement.DomainOf`: a node's zone or, without one, its host.
- **Cost:** Such a cluster may choose a new panel once.
- **Test:** `TestWithoutZonesThePanelOutlivesAnyHost`.
