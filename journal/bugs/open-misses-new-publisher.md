# `catalog open` succeeded without a publisher that had first announced after the last saved orders

Suspected from the code, and then shown on real processes.

- **Showed:** On an open index, such a publisher's acknowledged content read as absent after a reindex, and status said Healthy.
- **Cause:** Neither the backup nor `admin/orders` knew of it, and no allow list named it.
- **Fix:** Each worker keeps, in its folder, the publishers whose chains it has read for an index, and shows them to a closed catalog. `open` refuses, and lists those that the catalog lacks, until they announce again or `--force` gives them up.
- **Later:** A model that did not write the code found that a worker which ran through the restore struck those publishers, since the restored catalog did not list them (`chains/running-worker-forgets-publisher`). It strikes only one that it has given up itself (`TestAPublisherThatTheCatalogLacksStaysIngested`).
- **Later still:** The leader dropped a worker's list after 2 s of silence, so `open` passed during a pause (`chains/paused-worker-lets-open-pass`). Keeping the lists would have mended the script, but not an election during the pause, or a worker that had not started. So a restore now keeps the names of the expected workers, and `open` refuses until the leader has each one's list. We did not put the lists in the log: that would still need to know whose is missing. An empty index that was founded between two restores also cleared the list, since the worker took it for the restored one having opened.
- **Limit:** Nothing can tell if that worker's folder is lost too, or if it is down and was not running when the orders were last saved.
- **Tests:** `TestOpenWaitsForAPublisherThatOnlyAWorkerRemembers`, `TestAClosedIndexKnowsEachWorkersPublishersOrThatItLacksThem`, `TestAnEmptyIndexBetweenTwoRestoresLeavesThePublishersListed`.
