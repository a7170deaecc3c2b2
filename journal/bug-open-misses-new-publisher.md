# `catalog open` succeeded without a publisher that had first announced after the last saved orders

Suspected from the code, and then shown on real processes.

- **Showed:** On an open index, such a publisher's acknowledged content read as absent after a reindex, and status said Healthy.
- **Cause:** Neither the backup nor `admin/orders` knew of it, and no allow list named it.
- **Fix:** Each worker keeps, in its folder, the publishers whose chains it has read for an index, and shows them to a closed catalog. `open` refuses, and lists those that the catalog lacks, until they announce again or `--force` gives them up.
- **Later:** A model that did not write the code found that a worker which ran through the restore struck those publishers, since the restored catalog did not list them (`chains/running-worker-forgets-publisher`). It strikes only one that it has given up itself (`TestAPublisherThatTheCatalogLacksStaysIngested`).
- **Limit:** Nothing can tell if that worker's folder is lost too, or the worker is down.
- **Test:** `TestOpenWaitsForAPublisherThatOnlyAWorkerRemembers`.
