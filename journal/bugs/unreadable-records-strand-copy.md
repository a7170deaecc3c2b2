# A copy with an unreadable file of records refused for good

Found by a model that did not write the code.

- **Showed:** `clients/unreadable-records-strand-copy`: it also said that it was waiting for the exporter.
- **Cause:** Opening the store had a rule of its own for damage, in which a disk's refusal never counted.
- **Fix:** Failures to open go through `health.Damage`, as a node's do. `/ready` names them.
- **Tests:** `TestAStoreThatCannotBeReadIsReplacedAfterAGrace`.
