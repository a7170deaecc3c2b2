# A restart on empty folders founded a new index that said nobody has anything

Found by a model that did not write the code.

**How it showed.** Members and nodes restarted with their volumes not mounted. They formed a new, Healthy index at the old URLs, although the worker, and in one case three other nodes, still had the real index's data.

**Cause.** The first groups formed as soon as enough empty nodes had reported. Nothing looked at what other processes held.

**Fix.** A new index forms no groups until a worker has joined, nor while a node or worker has another index's data. One that reports late still stops lookups, unless the index has had its first change. It stops changes too: in a first version any announce opened the index again (`operator/announce-opens-mistaken-index`). After that a stray process stops nothing. The cost is that a new cluster answers only once its first worker runs, and that a fresh start needs empty workers' folders too.

If every folder is empty, a restart is exactly a first start, and no program can tell them apart. Only an archive then refuses it, since a new cluster needs an empty one. The same holds if those with data report only after the new index has taken an announce.

**Tests.** `TestANewIndexWaitsForAWorkerAndForNoOtherIndexsData`, `TestANewIndexTakesNoChangeWhileItIsStopped`, `TestAnotherIndexsNodeStopsOnlyAnIndexThatHasHadNoChange`, `operator/empty-folders-answer-nobody`.
