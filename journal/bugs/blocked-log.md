# A log that was not read stopped a worker, a node or an election

**Found by** a model that did not write the code.

**How it showed.** With its log's pipe full, a worker kept its chains and ingested nothing, a node stopped answering, and members elected no leader (`ingest/blocked-log-strands-chains`, `guards/blocked-log-silences-node`).

**Cause.** Each process wrote to standard error on the goroutine that did the work.

**Fix.** Lines go through a queue of 1 MiB. Past that they are dropped, and the log later says how many. A process that exits waits up to 2 s for the queue.

**Cost.** A process that is killed can lose the lines of its last instant.

**Not done.** A worker's heartbeat still comes from a goroutine of its own, so another cause of a stuck loop would go unnoticed.

**Test.** `TestAStalledReaderBlocksNobodyAndLearnsWhatItMissed`.
