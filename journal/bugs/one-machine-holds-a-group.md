# Without zones, a group's three nodes were put on one machine

Found by a model that did not write the code.

- **Showed:** `operator/one-machine-holds-a-group`. Three machines ran three nodes each, without `--zone`. Status was Healthy, and the loss of one machine lost a third of the index.
- **Cause:** A node without a zone was apart from every other, and groups were filled in order of name.
- **Fix:** If either of two nodes has no zone, they count as together when their mesh addresses have the same host. New groups, successors and `group mend` avoid that. Unlike a shared zone it never refuses a command, and no number of shared hosts outweighs one shared zone. Status names a host only if a step of `group mend` would help, so a cluster on one host stays Healthy. A machine that advertises several addresses still counts as several hosts, and needs `--zone`.
- **Cost:** An existing cluster with such a group is no longer Healthy until `group mend` has run.
- **Tests:** `TestNodesWithoutZonesAreSpreadOverTheirHosts`, `TestAGroupOnOneHostIsNamedAndMendedOnlyIfAnotherIsFree`, `TestHostsNeverMakeAGroupShareAZone`, `TestANewClusterWithoutZonesNeedsNoMending`.
